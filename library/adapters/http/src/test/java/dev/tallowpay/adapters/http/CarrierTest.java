package dev.tallowpay.adapters.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpClient;
import java.net.http.HttpClient.Version;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CarrierTest {
    private final HttpClient client = HttpClient.newHttpClient();
    private long now;
    private int renewals;
    private final Carrier carrier = new Carrier(client, this::renew, () -> now);

    @Test
    void aHostThatStaysSilentGetsNewClientsEverMoreRarely() {
        answer(Version.HTTP_2);
        silenceOfAMinute();

        assertThat(renewals).isEqualTo(6);
    }

    @Test
    void oneThatSpeaksHttp1GetsNone() {
        answer(Version.HTTP_1_1);
        silenceOfAMinute();

        assertThat(renewals).isZero();
    }

    @Test
    void slowCallsAreNoSilenceIfAnotherWasAnsweredMeanwhile() {
        List<Carrier.Use> slow = Stream.generate(carrier::use).limit(10).toList();
        answer(Version.HTTP_2);
        slow.forEach(Carrier.Use::end);

        assertThat(renewals).isZero();
    }

    private void answer(Version version) {
        Carrier.Use use = carrier.use();
        use.answered(version);
        use.end();
    }

    private void silenceOfAMinute() {
        for (; now < TimeUnit.MINUTES.toNanos(1); now += TimeUnit.MILLISECONDS.toNanos(10)) {
            carrier.use().end();
        }
    }

    private HttpClient renew() {
        renewals++;
        return client;
    }
}

package dev.tallowpay.adapters.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs in a JVM of its own, in which nobody has turned them off. */
@Timeout(60)
class HiddenRetriesTest {
    @Test
    void theJdkSendsAGetTwiceSoWrappingAsksForADecision() throws IOException {
        HttpClient stock = HttpClient.newHttpClient();
        try (Peer peer = Peer.hangingUp()) {
            assertThatThrownBy(() -> stock.send(peer.get(), HttpResponse.BodyHandlers.discarding()))
                    .isInstanceOf(IOException.class);
            assertThat(peer.requests).hasValue(2);
        }
        assertThatThrownBy(() -> GuardedHttpClient.wrap(stock)).hasMessageContaining("turnOffHiddenRetries");
    }
}

package dev.tallowpay.adapters.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.service.Trouble;
import dev.tallowpay.overload.service.UnansweredException;
import java.net.http.HttpResponse.BodySubscribers;
import org.junit.jupiter.api.Test;

class TimedBodyTest {
    @Test
    void aReaderThatTookTheWholeBodyIsNotBlamedForATimeoutThatFollows() {
        var body = new TimedBody<>(
                BodySubscribers.discarding(), null, cut -> new UnansweredException(Trouble.UNAVAILABLE, "cut", cut));
        var value = body.getBody();

        body.onComplete();

        assertThat(value).isCompleted();
        assertThat(body.failedByItself()).isFalse();
    }
}

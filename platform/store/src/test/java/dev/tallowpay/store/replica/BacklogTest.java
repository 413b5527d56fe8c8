package dev.tallowpay.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Trace;
import dev.tallowpay.store.state.Build;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BacklogTest {
    /** A shard that takes 63,000 calls a second holds 25,000 before its callers' limits bind. */
    @ParameterizedTest
    @CsvSource({
        "96, 200, 16384",
        "512, 200, 32768",
        "1024, 200, 65536",
        "8192, 200, 65536",
        "96, 1048576, 16",
        "1024, 1048576, 64"
    })
    void theBoundsFollowTheHeap(long heapMib, int bodyBytes, int admitted) {
        Backlog backlog = new Backlog(heapMib << 20);
        var context = CallContext.of(Flow.PAYMENT, Deadline.after(TestShard.AMPLE, Clock.SYSTEM), Trace.NONE);
        Request request = new Request(new Call(context, 0, new byte[bodyBytes]), _ -> {});

        for (int i = 0; i < admitted; i++) {
            assertThat(backlog.admit(request)).isTrue();
        }
        assertThat(backlog.admit(request)).isFalse();

        backlog.refuse(request, Cause.EXPIRED);
        assertThat(backlog.admit(request)).isTrue();
    }

    @Test
    void removalsCountByTheCartsThatAnswerThemAndKeepNoOtherEditOut() {
        Backlog backlog = new Backlog(96 << 20);
        var context = CallContext.of(Flow.CART, Deadline.after(TestShard.AMPLE, Clock.SYSTEM), Trace.NONE);
        Request removal = new Request(
                new Call(context, 0, Build.removeFromCart("shopper:s", "k", "a").toByteArray()), _ -> {});
        Request addition = new Request(
                new Call(context, 0, Build.addToCart("shopper:s", "k", "a").toByteArray()), _ -> {});

        int admitted = 0;
        while (backlog.admit(removal)) {
            admitted++;
        }

        assertThat(admitted * 27_000).isBetween(16 << 20, 17 << 20);
        assertThat(backlog.admit(addition)).isTrue();
        backlog.refuse(removal, Cause.EXPIRED);
        assertThat(backlog.admit(removal)).isTrue();
    }
}

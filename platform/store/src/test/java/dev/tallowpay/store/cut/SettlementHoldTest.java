package dev.tallowpay.store.cut;

import static dev.tallowpay.store.state.Build.closeKey;
import static dev.tallowpay.store.state.Build.deliver;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Trace;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class SettlementHoldTest {
    private static final StoreRequest CREDITS = deliver(Parcel.getDefaultInstance());
    private static final Duration LONGEST = Duration.ofSeconds(2);

    private long now;
    private final List<Consumer<Reply>> taken = new ArrayList<>();
    private final SettlementHold hold = new SettlementHold((_, done) -> taken.add(done), () -> now);

    @Test
    void onlyCreditsAreHeldAndOnlyUntilTheLastCutHasEnded() {
        assertThat(hold.begin("a", LONGEST)).isDone();
        assertThat(hold.begin("b", LONGEST)).isDone();
        hold.end("a");
        assertThat(passes(CREDITS)).isFalse();
        assertThat(passes(closeKey("shopper:ann", "k"))).isTrue();

        hold.end("b");
        assertThat(passes(CREDITS)).isTrue();
    }

    @Test
    void aHoldWaitsForTheCreditsThatWereTakenBeforeIt() {
        assertThat(passes(CREDITS)).isTrue();
        CompletableFuture<Boolean> quiet = hold.begin("a", LONGEST);
        assertThat(quiet).isNotDone();

        taken.getFirst().accept(new Reply.Answer(new byte[0]));
        assertThat(quiet).isDone();
    }

    @Test
    void aHoldWhoseCommandHasDiedEndsByItself() {
        assertThat(hold.begin("a", LONGEST)).isDone();
        now += LONGEST.toNanos();
        assertThat(passes(CREDITS)).isTrue();
    }

    private boolean passes(StoreRequest request) {
        int before = taken.size();
        CallContext context = CallContext.of(Flow.SETTLEMENT, new Deadline(now + 1), new Trace(0, 0));
        hold.call(new Call(context, 0, request.toByteArray()), _ -> {});
        return taken.size() > before;
    }
}

package dev.tallowpay.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.raft.wire.Entry;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.state.StateMachine;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LookAheadTest {
    private static final int COMMANDS = 8;

    /** A fetch ends only together with another, so one thread alone would never finish. */
    private final Phaser pairs = new Phaser(2);

    private final AtomicInteger fetched = new AtomicInteger();
    private long nowNanos;
    private long diskWaitNanos;

    @Test
    void fetchesManyAtOnceForAWhileAfterTheDiskWasInTheWay() {
        LookAhead lookAhead = new LookAhead(state(), () -> nowNanos);
        Batch batch = Batch.newBuilder()
                .addCommands(ByteString.EMPTY)
                .addDeadlineMicros(1)
                .build();
        Entry entry = Entry.newBuilder().setPayload(batch.toByteString()).build();
        List<Applier.Committed> entries = Collections.nCopies(COMMANDS, new Applier.Committed(1, entry, List.of()));

        lookAhead.before(entries);
        assertThat(fetched).hasValue(0);

        diskWaitNanos = Duration.ofMillis(50).toNanos();
        lookAhead.before(entries);
        assertThat(fetched).hasValue(COMMANDS);

        nowNanos += Duration.ofMinutes(1).toNanos();
        lookAhead.before(entries);
        assertThat(fetched).hasValue(COMMANDS);
    }

    private StateMachine state() {
        Fetch fetch = new Fetch(Fetch.Kind.RECORD, () -> {
            pairs.arriveAndAwaitAdvance();
            fetched.incrementAndGet();
        });
        return (StateMachine) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {StateMachine.class},
                (_, method, _) -> method.getName().equals("fetchesFor") ? List.of(fetch) : diskWaitNanos);
    }
}

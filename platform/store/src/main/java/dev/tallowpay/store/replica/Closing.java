package dev.tallowpay.store.replica;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.rpc.Loop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Stops a replica: it hands the lead over, answers what it has taken, and closes its parts. Use it on the loop. */
final class Closing {
    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(1);

    private record Stopping(boolean led, long term, long giveUpAt, Runnable stopped) {}

    private final ReplicaParts parts;
    private final Turns turns;
    private final Loop loop;
    private final Clock electionClock;

    private @Nullable Stopping stopping;

    Closing(ReplicaParts parts, Turns turns, Loop loop, Clock electionClock) {
        this.parts = parts;
        this.turns = turns;
        this.loop = loop;
        this.electionClock = electionClock;
    }

    boolean hasBegun() {
        return stopping != null;
    }

    void begin(Runnable stopped) {
        turns.handle(() -> parts.cold.close(() -> turns.handle(() -> {
            long giveUpAt = electionClock.nanos() + HANDOVER_TIMEOUT.toNanos();
            stopping = new Stopping(parts.raft.state() == Raft.State.LEADER, parts.raft.term(), giveUpAt, stopped);
            parts.intake.close();
            parts.raft.retire();
        })));
    }

    /** A leader stays until an entry of its heir arrives: the heir may need its vote. */
    void advance() {
        Stopping stop = stopping;
        if (stop == null) {
            return;
        }
        parts.raft.retire();
        boolean replaced = !stop.led() || parts.log.last().term() > stop.term();
        if ((replaced && parts.backlog.requests() == 0) || electionClock.nanos() - stop.giveUpAt() >= 0) {
            turns.close();
            parts.scrub.close();
            parts.backup.close();
            parts.archiver.close();
            parts.reads.abandonRounds();
            parts.intake.resign();
            parts.applier.close(() -> {
                parts.parity.close();
                parts.snapshots.close();
                parts.ages.close();
                closeLog();
                loop.execute(stop.stopped());
            });
        }
    }

    private void closeLog() {
        try {
            parts.log.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

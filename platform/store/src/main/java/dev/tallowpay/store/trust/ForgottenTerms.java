package dev.tallowpay.store.trust;

import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.wire.Message;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Two old disks forget their elections with their writes. The group would hold the same terms again, and a leader that
 * slept through them would lead on unquestioned. So a replica that has started takes part only in a later term, if
 * the {@link Watermark} shows that terms are forgotten, or if both of a leader's followers were starting at once.
 */
public final class ForgottenTerms {
    /** More terms than pass between two writes: days of nothing but elections. */
    private static final long LEAP = 1 << 20;

    /** Less than a leap, since the lost history may have gone further than the leader that leaps knows. */
    private static final long LEAST_GAP = 1 << 16;

    /** A term from an older leap may be that of an acceptance which is lost, with writes that nobody here knows of. */
    private static final long LEAP_LASTS_MICROS = TimeUnit.MINUTES.toMicros(1);

    private final Raft raft;
    private final int self;
    private final Watermark watermark;
    private final Set<Integer> starting = new HashSet<>();
    private boolean leaderReported;
    private boolean passed;

    ForgottenTerms(Raft raft, int self, Watermark watermark) {
        this.raft = raft;
        this.self = self;
        this.watermark = watermark;
    }

    /** Call before the Raft core gets the message. */
    void hear(int from, Message message) {
        if (!raft.admitted()) {
            leaderReported |= message.getLeads();
            if (Restarts.isOfAStart(message)) {
                starting.add(from);
            }
        } else if (!passed) {
            passed = true;
            long reached = watermark.position().term();
            if (reached > raft.term() || (leaderReported && startedBesideAVoter())) {
                enter(from, Math.max(reached, raft.term()) + 1);
            }
        }
    }

    /** A leader that hears late of a write beyond its log has been deposed, or holds a forgotten term again. */
    void deposeIfBehind(Position last) {
        Position reached = watermark.position();
        if (raft.state() == Raft.State.LEADER && !last.covers(reached)) {
            enter(self, Math.max(reached.term(), raft.term() + 1));
        }
    }

    /**
     * For a leader that is to accept a loss. The lost history may have reached later terms than anybody here knows, and a
     * caller that remembers one would report the loss again. So the acceptance is written far beyond them, and no earlier
     * than the clock's microseconds, since an acceptance may be among what is lost. In that unit a leap is about a second,
     * so repeated ones do not outrun the clock. A wrong clock costs at most a needless stop.
     *
     * @return whether this replica has given up its term for that, so that the next leader must be asked
     */
    boolean leap(long wallMillis) {
        long beyond = watermark.position().term() + LEAP;
        long now = TimeUnit.MILLISECONDS.toMicros(wallMillis);
        if (raft.term() >= Math.max(beyond, now - LEAP_LASTS_MICROS)) {
            return false;
        }
        enter(self, Math.max(beyond, now));
        return true;
    }

    /** Whether a {@link #leap} lies between writes of these terms. The first write after one accepts all that was lost before it. */
    public static boolean acceptedBetween(long earlierTerm, long laterTerm) {
        return laterTerm - earlierTerm >= LEAST_GAP;
    }

    /** For a leader in doubt. Its own marks would not replace one of its term or a later. */
    void pass(long termOfMark) {
        if (termOfMark >= raft.term()) {
            enter(self, termOfMark + 1);
        }
    }

    /** A message of no kind only tells the term. */
    private void enter(int from, long term) {
        raft.receive(from, Message.newBuilder().setTerm(term).build());
    }

    private boolean startedBesideAVoter() {
        return raft.membership().votes(self) && starting.stream().anyMatch(raft.membership()::votes);
    }
}

package dev.tallowpay.raft;

import dev.tallowpay.raft.Reports.Heard;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * Ends every term in which a replica may have promised something, so that it can {@link Rejoin} although a member is
 * silent. That member may be a leader or a candidate, and still count an acknowledgement or a vote that the replica has
 * forgotten. This costs one election.
 *
 * <p>Let H be the highest term among reports that intersect every quorum. A leader had a quorum's votes, so nothing was
 * acknowledged after H. A candidate had a quorum's pre-votes in the term before its own, so no vote was given after H + 1.
 * The replica therefore moves those peers to H + 1, and believes only what they report from there. It first moves them to H,
 * so that it stays true for the next replica that no term is more than one ahead of a quorum.
 */
final class TermBarrier {
    private final RaftLog log;
    private final LongConsumer enterTerm;

    private long asked;
    private long goal;

    /** {@code enterTerm} ignores a term that has been reached. */
    TermBarrier(RaftLog log, LongConsumer enterTerm) {
        this.log = log;
        this.enterTerm = enterTerm;
    }

    /** The term that peers are to enter before they report, or 0. */
    long term() {
        return asked;
    }

    /**
     * Takes the next step, if it is due.
     *
     * @param reports those that {@code suffice}
     * @return whether the barrier stands, so that the reports which have {@link #passed} give a safe floor
     */
    boolean advance(Map<Integer, Heard> reports, Predicate<Map<Integer, Heard>> suffice) {
        if (asked == 0) {
            long reported = reports.values().stream().mapToLong(Heard::term).reduce(1, Math::max);
            ask(Math.max(reported, Math.max(log.term(), log.last().term())));
            goal = asked + 1;
        } else if (log.durableTerm() >= asked && suffice.test(passed(reports))) {
            if (asked == goal) {
                return true;
            }
            ask(goal);
        }
        return false;
    }

    Map<Integer, Heard> passed(Map<Integer, Heard> reports) {
        return Reports.only(reports, (_, said) -> said.report().getBarrierTerm() >= asked);
    }

    private void ask(long term) {
        asked = term;
        enterTerm.accept(term);
    }
}

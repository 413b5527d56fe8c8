package dev.tallowpay.raft.sim;

import dev.tallowpay.raft.Membership;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.Storage;
import dev.tallowpay.raft.wire.Append;
import dev.tallowpay.raft.wire.AppendReply;
import dev.tallowpay.raft.wire.Message;
import dev.tallowpay.raft.wire.Report;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What one run of a replica owes, judged from its messages and its disk. Each is a step in the argument for safety. To
 * break one loses a write only if several more faults follow in the right order, which few seeds draw.
 */
final class Obligations {
    private record Pipeline(int follower, long term, long number) {}

    private record Grant(int peer, long term) {}

    private final int self;
    private final Raft raft;
    private final Storage log;
    private final Storage platter;
    private final Judge.Promises earlier;

    private final Map<Integer, Report> reports = new HashMap<>();
    private final Set<Grant> preVotes = new HashSet<>();
    private final Set<Grant> votes = new HashSet<>();
    private final Map<Grant, Long> echoedRounds = new HashMap<>();
    /** For each term, the last entry that any follower has acknowledged to this replica. */
    private final Map<Long, Long> acknowledged = new HashMap<>();

    /** The last entry that was sent or acknowledged in each. */
    private final Map<Pipeline, Long> reached = new HashMap<>();

    private long incarnation;
    private boolean toldOfALoss;
    private boolean admitted;
    private boolean rejoined;
    private long termAtAdmission;
    private long ledTerm;
    private long confirmedRound;
    private long stoodInTerm;

    Obligations(int self, Raft raft, Storage log, Storage platter, Judge.Promises earlier) {
        this.earlier = earlier;
        this.self = self;
        this.raft = raft;
        this.log = log;
        this.platter = platter;
    }

    void toldOfALoss() {
        toldOfALoss = true;
    }

    void sends(int to, Message message) {
        if (message.hasAppend()) {
            Append append = message.getAppend();
            Pipeline pipeline = new Pipeline(to, message.getTerm(), append.getPipeline());
            Judge.require(
                    append.getPreviousIndex() <= reached.getOrDefault(pipeline, Long.MAX_VALUE),
                    "a leader skipped entries that a follower may have lost");
            reached.merge(pipeline, append.getPreviousIndex() + append.getEntriesCount(), Math::max);
        } else if (message.hasInquiry()) {
            incarnation = message.getInquiry().getIncarnation();
        } else if (message.hasReport() && raft.admitted()) {
            long counted = raft.state() == Raft.State.LEADER ? acknowledged.getOrDefault(raft.term(), 0L) : 0;
            Judge.require(
                    message.getReport().getLastIndex() >= Math.max(counted, raft.commitIndex()),
                    "a report leaves out an entry that may count as committed");
        } else if (message.hasCanvass()) {
            incarnation = message.getCanvass().getIncarnation();
            Judge.require(raft.state() != Raft.State.REJOINING, "a replica stood before it had rejoined");
        } else if (message.hasVote() && !message.getVote().getPreVote()) {
            Judge.require(message.getTerm() > termAtAdmission, "a replica voted in a term that it may have voted in");
        }
    }

    /** Call before the core gets it. */
    void receives(int from, Message message) {
        if (message.hasReport() && message.getReport().getIncarnation() == incarnation) {
            reports.put(from, message.getReport());
        } else if (message.hasAppendReply()) {
            AppendReply reply = message.getAppendReply();
            echoedRounds.merge(new Grant(from, message.getTerm()), reply.getReadRound(), Math::max);
            if (!reply.getAccepted()) {
                return;
            }
            acknowledged.merge(message.getTerm(), reply.getIndex(), Math::max);
            reached.merge(new Pipeline(from, message.getTerm(), reply.getPipeline()), reply.getIndex(), Math::max);
        } else if (message.hasVote() && message.getVote().getIncarnation() == incarnation) {
            (message.getVote().getPreVote() ? preVotes : votes).add(new Grant(from, message.getTerm()));
        }
    }

    /** Call after each input. */
    void check() {
        if (!admitted && raft.admitted()) {
            admitted = true;
            // A lone voter is admitted and stands in one tick.
            termAtAdmission = raft.term()
                    - (raft.state() == Raft.State.CANDIDATE
                                    && raft.membership().members().size() == 1
                            ? 1
                            : 0);
            Judge.require(toldOfALoss || heardEnough(), "a replica took part before enough members had reported");
        }
        if (!rejoined && raft.state() != Raft.State.REJOINING) {
            rejoined = true;
            Judge.require(platter.ballot().term() >= termAtAdmission, "a replica rejoined before its term was durable");
        }
        if (raft.state() == Raft.State.CANDIDATE && stoodInTerm < raft.term()) {
            stoodInTerm = raft.term();
            Judge.require(
                    granted(preVotes, stoodInTerm - 1) || (toldOfALoss && anyIn(preVotes, stoodInTerm - 1)),
                    "a replica raised the term without a quorum's pre-votes");
        }
        if (raft.state() == Raft.State.LEADER) {
            Judge.require(
                    ledTerm == raft.term() || granted(votes, raft.term()), "a replica leads without a quorum's votes");
            long round = raft.confirmedReadRound();
            if (ledTerm < raft.term() || round > confirmedRound) {
                ledTerm = raft.term();
                confirmedRound = round;
                Judge.require(
                        Majorities.are(
                                raft.membership(),
                                id -> id == self || echoedRounds.getOrDefault(new Grant(id, ledTerm), 0L) >= round),
                        "a read was confirmed by less than a quorum");
            }
            Judge.require(
                    raft.membership().at().index() <= raft.openingIndex() || raft.commitIndex() >= raft.openingIndex(),
                    "a leader changed the members before its first entry was committed");
        }
    }

    /** Figure 8 of the Raft paper: a later leader may overwrite an earlier term's entry, though a majority has it. */
    void flushed(long commitBefore) {
        Judge.require(
                raft.commitIndex() == commitBefore || log.termAt(raft.commitIndex()) == raft.term(),
                "a leader committed an entry of an earlier term by counting its copies");
    }

    private boolean granted(Set<Grant> grants, long term) {
        return Majorities.are(raft.membership(), id -> id == self || grants.contains(new Grant(id, term)));
    }

    private static boolean anyIn(Set<Grant> grants, long term) {
        return grants.stream().anyMatch(grant -> grant.term() == term);
    }

    /** All members have reported, or no quorum is left that could count a promise of an earlier run. */
    private boolean heardEnough() {
        Map<Integer, Report> later = new HashMap<>(reports);
        later.values().removeIf(report -> report.getBarrierTerm() <= earlier.followed());
        return membersBy(reports).members().stream().allMatch(member -> member == self || reports.containsKey(member))
                || (Majorities.allInclude(membersBy(later), later::containsKey) && raft.term() >= earlier.voted());
    }

    /** Those of the best log. */
    private Membership membersBy(Map<Integer, Report> heard) {
        record Log(long term, long index, Membership members) {}
        return Stream.concat(
                        Stream.of(new Log(log.last().term(), log.last().index(), raft.membership())),
                        heard.values().stream()
                                .map(said -> new Log(
                                        said.getLastTerm(), said.getLastIndex(), Membership.of(said.getMembers()))))
                .max(Comparator.comparingLong(Log::term)
                        .thenComparingLong(Log::index)
                        .thenComparingLong(best -> best.members().at().term())
                        .thenComparingLong(best -> best.members().at().index()))
                .orElseThrow()
                .members();
    }
}

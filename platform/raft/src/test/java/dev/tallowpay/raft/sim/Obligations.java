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

    private final int self;
    private final Raft raft;
    private final Storage log;
    private final Storage platter;

    private final Map<Integer, Report> reports = new HashMap<>();
    private final Set<Long> termsWithAPreVote = new HashSet<>();
    private final Set<Long> termsWithAVote = new HashSet<>();
    /** For each term, the last entry that any follower has acknowledged to this replica. */
    private final Map<Long, Long> acknowledged = new HashMap<>();

    /** The last entry that was sent or acknowledged in each. */
    private final Map<Pipeline, Long> reached = new HashMap<>();

    private long incarnation;
    private boolean toldOfALoss;
    private boolean admitted;
    private boolean rejoined;
    private long termAtAdmission;

    Obligations(int self, Raft raft, Storage log, Storage platter) {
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
            Judge.require(
                    message.getCanvass().getPreVote() || termsWithAPreVote.contains(message.getTerm() - 1),
                    "a replica raised the term without a pre-vote that was given to it");
        } else if (message.hasVote() && !message.getVote().getPreVote()) {
            Judge.require(message.getTerm() > termAtAdmission, "a replica voted in a term that it may have voted in");
        }
    }

    /** Call before the core gets it. */
    void receives(int from, Message message) {
        if (message.hasReport() && message.getReport().getIncarnation() == incarnation) {
            reports.put(from, message.getReport());
        } else if (message.getAppendReply().getAccepted()) {
            AppendReply reply = message.getAppendReply();
            acknowledged.merge(message.getTerm(), reply.getIndex(), Math::max);
            reached.merge(new Pipeline(from, message.getTerm(), reply.getPipeline()), reply.getIndex(), Math::max);
        } else if (message.hasVote() && message.getVote().getIncarnation() == incarnation) {
            (message.getVote().getPreVote() ? termsWithAPreVote : termsWithAVote).add(message.getTerm());
        }
    }

    /** Call after each input. */
    void check() {
        if (!admitted && raft.admitted()) {
            admitted = true;
            termAtAdmission = raft.term();
            Judge.require(toldOfALoss || heardEveryMember(), "a replica took part before every member had reported");
        }
        if (!rejoined && raft.state() != Raft.State.REJOINING) {
            rejoined = true;
            Judge.require(platter.ballot().term() >= termAtAdmission, "a replica rejoined before its term was durable");
        }
        if (raft.state() == Raft.State.LEADER) {
            Judge.require(termsWithAVote.contains(raft.term()), "a replica leads without a vote that was given to it");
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

    private boolean heardEveryMember() {
        Membership latest = Stream.concat(
                        Stream.of(raft.membership()),
                        reports.values().stream().map(report -> Membership.of(report.getMembers())))
                .max(Comparator.comparingLong(
                                (Membership members) -> members.at().term())
                        .thenComparingLong(members -> members.at().index()))
                .orElseThrow();
        return latest.members().stream().allMatch(member -> member == self || reports.containsKey(member));
    }
}

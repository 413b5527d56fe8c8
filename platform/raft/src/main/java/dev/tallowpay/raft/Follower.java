package dev.tallowpay.raft;

import dev.tallowpay.raft.wire.Append;
import dev.tallowpay.raft.wire.AppendReply;
import dev.tallowpay.raft.wire.Entry;
import dev.tallowpay.raft.wire.Message;

/** Takes the entries of one leader in one term, and acknowledges them once they are durable. */
final class Follower {
    private final Member member;
    private final RaftLog log;
    private final Rejoin rejoin;
    private final int leader;

    /** This log is known to equal the leader's up to here. */
    private long verified;

    private long acknowledged;
    private long leaderCommit;
    private long readRound;
    private long pipeline;
    private boolean replyDue;
    private long restUntil;

    Follower(Member member, Rejoin rejoin, int leader) {
        this.member = member;
        this.rejoin = rejoin;
        this.leader = leader;
        log = member.log();
    }

    int leader() {
        return leader;
    }

    long leaderCommit() {
        return leaderCommit;
    }

    /** For how long it may do without a tick. */
    long restMillis() {
        return restUntil - member.clock().millis();
    }

    void onAppend(Append append) {
        restUntil = append.getRests() ? member.clock().millis() + Rest.FOLLOWER_MILLIS : 0;
        member.absence().note(append.getAbsentVoter(), append.getAbsentMillis());
        readRound = Math.max(readRound, append.getReadRound());
        leaderCommit = Math.max(leaderCommit, append.getCommit());
        Position previous = new Position(append.getPreviousIndex(), append.getPreviousTerm());
        // What lies before the base is committed, so every leader has it too.
        if (previous.index() >= log.base().index() && !log.contains(previous)) {
            reject(append, previous);
            return;
        }
        long index = previous.index();
        for (Entry entry : append.getEntriesList()) {
            if (!log.take(index + 1, entry)) {
                break;
            }
            index++;
        }
        verified = Math.max(verified, index);
        pipeline = Math.max(pipeline, append.getPipeline());
        log.commitTo(Math.min(leaderCommit, verified));
        // New entries get one reply, after the sync. Anything else is answered without the disk.
        replyDue |= append.getEntriesCount() == 0 || index <= log.durable();
    }

    private void reject(Append append, Position previous) {
        // A snapshot reaches the disk by another way than the log, and must not get there before the note of a rebuild.
        if (append.getOldest() && log.rebuildingDurable()) {
            member.host().needsSnapshot(leader);
        }
        long before = log.lastPossibleMatch(new Position(previous.index() - 1, previous.term()));
        Position hint = log.at(Math.max(before, log.base().index()));
        reply(AppendReply.newBuilder()
                .setIndex(hint.index())
                .setIndexTerm(hint.term())
                .setPipeline(append.getPipeline()));
    }

    void flush() {
        long match = Math.min(verified, log.durable());
        if (replyDue || match > acknowledged) {
            replyDue = false;
            acknowledged = match;
            reply(AppendReply.newBuilder().setAccepted(true).setIndex(match).setPipeline(pipeline));
        }
    }

    private void reply(AppendReply.Builder reply) {
        reply.setReadRound(readRound).setEligible(rejoin.caughtUp()).setDelayMicros(member.delayMicros());
        member.send(leader, Message.newBuilder().setAppendReply(reply));
    }
}

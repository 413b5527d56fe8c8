package dev.tallowpay.raft;

import com.google.protobuf.ByteString;
import dev.tallowpay.raft.wire.AppendReply;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.raft.wire.Entry;
import java.util.List;

/**
 * One term of leadership. The leader syncs its own log while the followers sync theirs, and any two of the
 * three commit an entry, so one slow disk delays nothing, even the leader's.
 */
final class Leader {
    /** Hearing from neither follower for this long, the leader gives up (check-quorum). */
    private static final long QUORUM_TIMEOUT_MILLIS = 500;

    private final RaftLog log;
    private final FollowerProgress first;
    private final FollowerProgress second;
    private final LeadershipTransfer succession;
    private final long openingIndex;

    private long readRound;

    Leader(Member member, long nonce) {
        log = member.log();
        int[] peers = member.config().peers();
        first = new FollowerProgress(member, peers[0]);
        second = new FollowerProgress(member, peers[1]);
        succession = new LeadershipTransfer(member, List.of(first, second));
        openingIndex = append(Batch.newBuilder().setNonce(nonce | 1).build().toByteString());
    }

    long openingIndex() {
        return openingIndex;
    }

    LeadershipTransfer succession() {
        return succession;
    }

    /** Until its own first entry commits, a leader does not know how much of its log is committed. */
    boolean serving() {
        return log.commit() >= openingIndex && !succession.underWay();
    }

    long append(ByteString payload) {
        log.append(Entry.newBuilder().setTerm(log.term()).setPayload(payload).build());
        return log.last().index();
    }

    long beginReadRound() {
        return ++readRound;
    }

    long confirmedReadRound() {
        return Math.max(first.echoedRound(), second.echoedRound());
    }

    boolean hasQuorum() {
        return Math.min(first.silentMillis(), second.silentMillis()) < QUORUM_TIMEOUT_MILLIS;
    }

    /** The lowest match among the followers that are answering and that the log can still serve. */
    long neededAfter() {
        long index = log.commit();
        for (FollowerProgress feed : List.of(first, second)) {
            if (feed.silentMillis() < QUORUM_TIMEOUT_MILLIS
                    && feed.match() >= log.base().index()) {
                index = Math.min(index, feed.match());
            }
        }
        return index;
    }

    void onReply(int from, AppendReply reply) {
        (from == first.follower() ? first : second).onReply(reply);
    }

    void tick() {
        first.tick();
        second.tick();
        succession.tick();
    }

    void flush() {
        long ahead = Math.max(first.match(), second.match());
        long behind = Math.min(first.match(), second.match());
        long onMajority = Math.clamp(log.durable(), behind, ahead);
        // An entry of an earlier term is not safe just because a majority has it (Raft, section 5.4.2).
        if (onMajority >= openingIndex) {
            log.commitTo(onMajority);
        }
        first.flush(readRound);
        second.flush(readRound);
        succession.flush();
    }
}

package dev.tallowpay.raft;

import com.google.protobuf.ByteString;
import dev.tallowpay.raft.wire.AppendReply;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.raft.wire.Entry;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * One term of leadership. The leader syncs its own log while the followers sync theirs, and any two voters
 * commit an entry, so with three of them one slow disk delays nothing, even the leader's.
 */
final class Leader {
    /** Hearing from no other voter for this long, the leader gives up (check-quorum). */
    static final long QUORUM_TIMEOUT_MILLIS = 500;

    /** The log is not kept for a follower that has stored nothing for this long, or it would fill the leader's disk too. */
    private static final long STUCK_MILLIS = 5_000;

    private final RaftLog log;
    private final Absence absence;
    private final Followers followers;
    private final LeadershipTransfer succession;
    private final Seating seating;
    private final long openingIndex;

    private long readRound;
    /** Set each tick, and by a change, so that the next follows as soon as that one commits. */
    private boolean seatingDue;

    Leader(Member member, Membership electors, long nonce) {
        log = member.log();
        absence = member.absence();
        followers = new Followers(member);
        succession = new LeadershipTransfer(member, followers);
        seating = new Seating(member, followers, succession);
        followers.update();
        ByteString change = electors.equals(log.membership()) ? ByteString.EMPTY : changeTo(electors);
        // Two messages end to end parse as one, and a change must come first.
        openingIndex = append(
                change.concat(Batch.newBuilder().setNonce(nonce | 1).build().toByteString()));
        followers.update();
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

    private ByteString changeTo(Membership next) {
        return next.changeAt(new Position(log.last().index() + 1, log.term()));
    }

    long beginReadRound() {
        return ++readRound;
    }

    long confirmedReadRound() {
        List<FollowerProgress> voters = followers.voters();
        return Math.max(voters.getFirst().echoedRound(), voters.getLast().echoedRound());
    }

    boolean hasQuorum() {
        return followers.voters().stream().anyMatch(feed -> feed.silentMillis() < QUORUM_TIMEOUT_MILLIS);
    }

    /** The lowest match among the followers that are answering and storing, and that the log can still serve. */
    long neededAfter() {
        long index = log.commit();
        for (FollowerProgress feed : followers.all()) {
            if (feed.silentMillis() < QUORUM_TIMEOUT_MILLIS
                    && feed.stuckMillis() < STUCK_MILLIS
                    && feed.match() >= log.base().index()) {
                index = Math.min(index, feed.match());
            }
        }
        return index;
    }

    void onReply(int from, AppendReply reply) {
        FollowerProgress feed = followers.get(from);
        if (feed != null) {
            feed.onReply(reply);
        }
    }

    void tick() {
        followers.update();
        followers.all().forEach(FollowerProgress::tick);
        FollowerProgress quietest =
                Collections.max(followers.voters(), Comparator.comparingLong(FollowerProgress::absentMillis));
        absence.note(quietest.follower(), quietest.absentMillis());
        succession.tick();
        seatingDue = true;
    }

    void flush() {
        long onQuorum = onQuorum();
        // An entry of an earlier term is not safe just because a majority has it (Raft, section 5.4.2).
        if (onQuorum >= openingIndex) {
            log.commitTo(onQuorum);
        }
        if (seatingDue && serving() && log.membership().at().index() <= log.commit()) {
            seatingDue = false;
            seating.next().ifPresent(this::change);
        }
        followers.flush(readRound);
        succession.flush();
    }

    private long onQuorum() {
        List<FollowerProgress> voters = followers.voters();
        long first = voters.getFirst().match();
        long second = voters.size() == 2 ? voters.getLast().match() : 0;
        return Math.clamp(log.durable(), Math.min(first, second), Math.max(first, second));
    }

    private void change(Membership next) {
        append(changeTo(next));
        log.sync();
        followers.update();
        seatingDue = true;
    }
}

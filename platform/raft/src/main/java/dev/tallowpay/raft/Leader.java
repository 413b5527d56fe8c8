package dev.tallowpay.raft;

import com.google.protobuf.ByteString;
import dev.tallowpay.raft.wire.AppendReply;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.raft.wire.Entry;
import java.util.Comparator;

/**
 * One term of leadership. The leader syncs its own log while the followers sync theirs, and any quorum
 * commits an entry, so with three voters or more one slow disk delays nothing, even the leader's.
 */
final class Leader {
    /** Hearing from no quorum for this long, the leader gives up (check-quorum). */
    static final long QUORUM_TIMEOUT_MILLIS = 500;

    /** The log is not kept for a follower that has stored nothing for this long, or it would fill the leader's disk too. */
    private static final long STUCK_MILLIS = 5_000;

    private final RaftLog log;
    private final Absence absence;
    private final Followers followers;
    private final LeadershipTransfer succession;
    private final Reconfiguration reconfiguration;
    private final long openingIndex;

    private long readRound;
    private boolean sparing;
    /** Nothing commits before {@link Followers#haveFounded}, so a commit tells later leaders that it was so. */
    private boolean founded;

    /** Set each tick, and by a change, so that the next follows as soon as that one commits. */
    private boolean changeDue;

    Leader(Member member, Membership electors, long nonce) {
        log = member.log();
        absence = member.absence();
        followers = new Followers(member);
        succession = new LeadershipTransfer(member, followers);
        reconfiguration = new Reconfiguration(member, followers, succession);
        followers.update();
        founded = !member.config().mayBegin() || log.commit() > 0 || !log.blank();
        ByteString change =
                electors.equals(log.membership()) && electors.logged() ? ByteString.EMPTY : changeTo(electors);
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

    void spareAFollower(boolean wanted) {
        sparing = wanted;
    }

    long confirmedReadRound() {
        return followers.onQuorum(readRound, FollowerProgress::echoedRound);
    }

    boolean hasQuorum() {
        return followers.reach(log.membership().quorum(), true, feed -> feed.silentMillis() < QUORUM_TIMEOUT_MILLIS);
    }

    /** Whether all have everything and answer, and no handover is in sight. */
    boolean mayRest() {
        long last = log.last().index();
        return serving()
                && log.commit() == last
                && succession.isRemote()
                && followers.all().stream().allMatch(feed -> feed.isAtEaseWith(last));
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
        followers.voters().stream()
                .max(Comparator.comparingLong(FollowerProgress::absentMillis))
                .ifPresent(quietest -> absence.note(quietest.follower(), quietest.absentMillis()));
        succession.tick();
        changeDue = true;
    }

    void flush() {
        long onQuorum = followers.onQuorum(log.durable(), FollowerProgress::match);
        founded = founded || followers.haveFounded();
        // An entry of an earlier term is not safe just because a majority has it (Raft, section 5.4.2).
        if (founded && onQuorum >= openingIndex) {
            log.commitTo(onQuorum);
        }
        if (changeDue && serving() && log.membership().at().index() <= log.commit()) {
            changeDue = false;
            reconfiguration.next().ifPresent(this::change);
        }
        followers.flush(openingIndex, readRound, sparing && serving() && log.durable() >= log.commit());
        succession.flush();
    }

    private void change(Membership next) {
        append(changeTo(next));
        log.sync();
        followers.update();
        changeDue = true;
    }
}

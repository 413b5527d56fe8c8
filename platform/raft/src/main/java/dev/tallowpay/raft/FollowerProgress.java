package dev.tallowpay.raft;

import dev.tallowpay.raft.wire.Append;
import dev.tallowpay.raft.wire.AppendReply;
import dev.tallowpay.raft.wire.Entry;
import dev.tallowpay.raft.wire.Message;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The leader's stream of entries to one follower. It sends ahead of acknowledgements, within a window.
 * Nothing is resent on a timer: a gap makes the follower reject the next message, at worst a heartbeat,
 * and the feed then probes with empty messages until it finds where the logs agree.
 */
final class FollowerProgress {
    private static final int MESSAGE_BYTES = 256 << 10;
    private static final int WINDOW_BYTES = 1 << 20;
    private static final long RESPONSIVE_MILLIS = 150;

    private record Sent(long lastIndex, int bytes) {}

    private final Member member;
    private final RaftLog log;
    private final int follower;
    private final ArrayDeque<Sent> unacknowledged = new ArrayDeque<>();

    private long next;
    private long match;
    /** Outlives a rejection, unlike the match. A follower without room rejects all the time. */
    private long lastAccepted;

    private int unacknowledgedBytes;
    private boolean probing;
    /** Counts the times that the stream was restarted. */
    private long pipeline;

    private boolean heartbeatDue;
    private boolean sentAll;
    private long sentRound;
    private long echoedRound;

    private long heardAt;

    /** Whether a rest may have held up the heartbeat after its last reply. */
    private boolean rested;

    private long absentEarlierMillis;
    private long keptUpAt;
    private boolean eligible;
    private long delayMicros;

    FollowerProgress(Member member, int follower, long firstPipeline) {
        pipeline = firstPipeline;
        this.member = member;
        this.follower = follower;
        log = member.log();
        next = log.last().index() + 1;
        heardAt = member.clock().millis();
        keptUpAt = heardAt;
        absentEarlierMillis = member.absence().millisOf(follower);
    }

    int follower() {
        return follower;
    }

    long pipeline() {
        return pipeline;
    }

    long match() {
        return match;
    }

    long echoedRound() {
        return echoedRound;
    }

    long silentMillis() {
        return member.clock().millis() - heardAt;
    }

    /** With its silence under earlier leaders. */
    long absentMillis() {
        return silentMillis() + absentEarlierMillis;
    }

    /** For how long it has lacked committed entries and stored none. One with a full disk still answers. */
    long stuckMillis() {
        return member.clock().millis() - keptUpAt;
    }

    long delayMicros() {
        return delayMicros;
    }

    /** Whether the follower could take over without first catching up beyond {@code index}. */
    boolean couldLead(long index) {
        long responsiveMillis = RESPONSIVE_MILLIS + (rested ? Rest.LEADER_MILLIS - Raft.TICK.toMillis() : 0);
        return eligible && !probing && match >= index && silentMillis() <= responsiveMillis;
    }

    boolean isAtEaseWith(long last) {
        return couldLead(last) && silentMillis() <= Rest.ANSWERED_MILLIS;
    }

    /** Whether its disk has a log that counts, also after a restart. */
    boolean holdsLog() {
        return eligible && match > 0;
    }

    /** Whether its last flush left nothing to send, and nothing but new entries and reads has come since. */
    boolean canWaitForTick() {
        return sentAll && !probing && !heartbeatDue;
    }

    void tick() {
        heartbeatDue = true;
        if (match >= log.commit()) {
            keptUpAt = member.clock().millis();
        }
    }

    void onReply(AppendReply reply) {
        heardAt = member.clock().millis();
        absentEarlierMillis = 0;
        rested = member.clock().rests();
        eligible = reply.getEligible();
        delayMicros = reply.getDelayMicros();
        echoedRound = Math.max(echoedRound, reply.getReadRound());
        if (reply.getPipeline() != pipeline) {
            return;
        }
        if (reply.getAccepted()) {
            accepted(reply.getIndex());
        } else {
            rejected(new Position(reply.getIndex(), reply.getIndexTerm()));
        }
    }

    private void accepted(long index) {
        probing = false;
        if (index > lastAccepted) {
            keptUpAt = member.clock().millis();
        }
        lastAccepted = index;
        match = Math.max(match, index);
        next = Math.max(next, match + 1);
        while (!unacknowledged.isEmpty() && unacknowledged.getFirst().lastIndex() <= match) {
            unacknowledgedBytes -= unacknowledged.removeFirst().bytes();
        }
    }

    private void rejected(Position hint) {
        // The follower may have come back with less than it acknowledged, so its match starts over. The
        // commit index stays: the follower's floor (see Rejoin) guards what was counted.
        match = 0;
        long probe = Math.max(log.lastPossibleMatch(hint), log.base().index());
        // A follower that waits for a snapshot rejects every probe, and is asked only once a tick.
        heartbeatDue |= probe < next - 1;
        next = probe + 1;
        restart();
    }

    private void restart() {
        probing = true;
        pipeline++;
        unacknowledged.clear();
        unacknowledgedBytes = 0;
    }

    /** Sends entries up to {@code through}. */
    void flush(long through, long readRound) {
        if (next <= log.base().index()) {
            next = log.base().index() + 1;
            restart();
        }
        while (!probing && next <= through && unacknowledgedBytes < WINDOW_BYTES) {
            List<Entry> entries = log.read(next, through, MESSAGE_BYTES);
            if (entries.isEmpty()) {
                break;
            }
            stream(entries, readRound);
        }
        sentAll = next > through;
        if (heartbeatDue || sentRound < readRound) {
            send(List.of(), readRound);
        }
    }

    private void stream(List<Entry> entries, long readRound) {
        if (!send(entries, readRound)) {
            restart();
            return;
        }
        int bytes = 0;
        for (Entry entry : entries) {
            bytes += RaftLog.sizeOf(entry);
        }
        next += entries.size();
        unacknowledged.addLast(new Sent(next - 1, bytes));
        unacknowledgedBytes += bytes;
    }

    private boolean send(List<Entry> entries, long readRound) {
        heartbeatDue &= !entries.isEmpty();
        sentRound = readRound;
        Position previous = log.at(next - 1);
        Append.Builder append = Append.newBuilder()
                .setPreviousIndex(previous.index())
                .setPreviousTerm(previous.term())
                .addAllEntries(entries)
                .setCommit(log.commit())
                .setReadRound(readRound)
                .setPipeline(pipeline)
                .setRests(member.clock().rests())
                .setAbsentVoter(member.absence().voter())
                .setAbsentMillis(member.absence().millisOf(member.absence().voter()))
                .setOldest(previous.index() == log.base().index());
        return member.send(follower, Message.newBuilder().setAppend(append));
    }
}

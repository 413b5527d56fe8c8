package dev.tallowpay.raft;

import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.raft.wire.Entry;
import dev.tallowpay.raft.wire.Message;
import dev.tallowpay.raft.wire.Tail;
import dev.tallowpay.raft.wire.TailRequest;

/**
 * Brings a rejoining voter up to its floor while there is no leader to do it. The only replica that has the floor may be
 * unable to lead, as with a full disk.
 *
 * <p>Nothing is acknowledged or committed by this. A log that is more up to date than this one has every entry of this
 * one that is committed or can yet be, which is also why it would get this replica's vote. So taking it loses none.
 */
final class Backfill {
    /** The holder of the floor gets this long to be elected. */
    private static final long PATIENCE_MILLIS = 500;

    private static final int MESSAGE_BYTES = 256 << 10;

    private final Member member;
    private final RaftLog log;
    private final Rejoin rejoin;

    private long unneededAt;

    /** The last index at which the two logs may agree. */
    private long cursor = Long.MAX_VALUE;

    Backfill(Member member, Rejoin rejoin) {
        this.member = member;
        this.rejoin = rejoin;
        log = member.log();
    }

    void tick(boolean led) {
        long now = member.clock().millis();
        if (led || !needed()) {
            unneededAt = now;
            cursor = Long.MAX_VALUE;
        } else if (now - unneededAt >= PATIENCE_MILLIS) {
            ask();
        }
    }

    private void ask() {
        Position after =
                log.at(Math.clamp(cursor, log.base().index(), log.last().index()));
        member.send(
                rejoin.floorHolder(),
                Message.newBuilder()
                        .setTailRequest(
                                TailRequest.newBuilder().setIndex(after.index()).setTerm(after.term())));
    }

    private boolean needed() {
        return rejoin.lacksFloor() && log.membership().votes(member.config().self());
    }

    void onRequest(int from, TailRequest request) {
        long previous = log.lastPossibleMatch(new Position(request.getIndex(), request.getTerm()));
        if (previous >= log.base().index()) {
            Tail.Builder tail = Tail.newBuilder()
                    .setPreviousIndex(previous)
                    .setPreviousTerm(log.at(previous).term())
                    .addAllEntries(log.read(previous + 1, log.last().index(), MESSAGE_BYTES))
                    .setLastIndex(log.last().index())
                    .setLastTerm(log.last().term());
            member.send(from, Message.newBuilder().setTail(tail));
        }
    }

    /** Returns whether the log has changed. */
    boolean onTail(Tail tail) {
        if (!needed() || log.last().covers(new Position(tail.getLastIndex(), tail.getLastTerm()))) {
            return false;
        }
        Position previous = new Position(tail.getPreviousIndex(), tail.getPreviousTerm());
        if (!log.contains(previous)) {
            cursor = log.lastPossibleMatch(new Position(previous.index() - 1, previous.term()));
            return false;
        }
        Position before = log.last();
        cursor = previous.index();
        for (Entry entry : tail.getEntriesList()) {
            if (takesOwnVote(entry) || !log.take(cursor + 1, entry)) {
                break;
            }
            cursor++;
        }
        boolean changed = !log.last().equals(before);
        if (changed && needed()) {
            ask();
        }
        return changed;
    }

    /** A replica without a vote gets only what is committed: see {@link Followers#flush}. */
    private boolean takesOwnVote(Entry entry) {
        return Membership.isChange(entry.getPayload())
                && !Membership.of(InPlace.parse(Batch.parser(), entry.getPayload())
                                .getMembers())
                        .votes(member.config().self());
    }
}

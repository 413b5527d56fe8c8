package dev.tallowpay.domain;

import dev.tallowpay.domain.RevocationHeads.Head;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.Trace;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.Revocations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a gateway's {@link RevocationCopy} current. One call a second asks the pricing tier how far all shards' revocations have
 * come. Only a shard that has news is read.
 */
public final class RevocationFollower {
    private static final Duration PERIOD = Duration.ofSeconds(1);

    /** While anything is amiss. */
    private static final Duration RETRY = Duration.ofMillis(200);

    /** It leaves time to ask another node within the 2 s. Each failure in a row doubles it, for a machine that is merely slow. */
    private static final Duration BUDGET = Duration.ofMillis(500);

    private static final int MOST_DOUBLINGS = 2;

    /** An answer that took longer, perhaps for a pause of this gateway, tells too little of a clock. */
    private static final Duration LONGEST_CLOCK_TRIP = Duration.ofSeconds(1);

    /** A shard that is away for longer does not keep the gateway from serving the others. */
    private static final Duration LONGEST_START = Duration.ofSeconds(2);

    /** How far one shard's changes have been read. */
    private static final class Cursor {
        long through;
        boolean reading;

        /** Null until it has been told the slots of the shard's latest head. */
        @Nullable
        Slots open;

        int openDigest;
    }

    private final Node node;
    private final RevocationCopy copy;
    private final TokenChecks checks;
    private final Map<Integer, Cursor> cursors = new HashMap<>();

    private Runnable informed = () -> {};
    private long begunAt;
    private boolean begun;
    private boolean asking;
    private boolean retryDue;
    private boolean lacksSlots = true;
    private int failures;

    public RevocationFollower(Node gateway, RevocationCopy copy) {
        this.node = gateway;
        this.copy = copy;
        checks = new TokenChecks(gateway, copy);
    }

    public TokenChecks checks() {
        return checks;
    }

    /** Call once the store's format has {@link RevocationCopy#storeChecks its checks}. */
    public void relyOnTheStore() {
        if (!copy.storeChecks()) {
            copy.relyOnTheStore(node.loop().nanos());
            retrySoon();
        }
    }

    /** For a gateway that starts in a cluster which may have revocations. */
    public void catchUp() {
        copy.doubtAll();
        follow();
    }

    /** Runs the action once the copy is whole, or it is clear that this will take long. */
    public void whenInformed(Runnable action) {
        if (copy.isWhole()) {
            action.run();
        } else {
            informed = action;
            node.loop().after(LONGEST_START, this::endStart);
        }
    }

    /** No call is made before this, since a pricing node of an earlier release would not understand it. */
    public void follow() {
        if (!begun) {
            begun = true;
            begunAt = node.loop().nanos();
            // The gateways of a machine ask together, so that each shard is asked once for them all.
            node.loop().atEveryBeat(PERIOD, 0, this::askForHeads);
            askForHeads();
        }
    }

    private void endStart() {
        Runnable then = informed;
        informed = () -> {};
        then.run();
    }

    private void askForHeads() {
        if (asking) {
            return;
        }
        asking = true;
        WantedRevocations.Builder wanted = WantedRevocations.newBuilder();
        long askedAt = node.loop().nanos();
        if (lacksSlots || !copy.isWhole()) {
            wanted.setBegunNanosAgo(askedAt - begunAt);
        }
        call(0, wanted, BUDGET.multipliedBy(1L << failures), reply -> {
            asking = false;
            if (reply instanceof Reply.Answer answer) {
                failures = 0;
                take(answer.as(RevocationHeads.parser()), askedAt);
            } else {
                failures = Math.min(failures + 1, MOST_DOUBLINGS);
                checks.reviewWaits();
                retrySoon();
            }
        });
    }

    private void take(RevocationHeads heads, long askedAt) {
        long now = node.loop().nanos();
        List<Long> clocksMs = new ArrayList<>();
        lacksSlots = false;
        for (Head head : heads.getHeadsList()) {
            Cursor cursor = cursors.computeIfAbsent(head.getShard(), _ -> new Cursor());
            Slots open = openIn(head, cursor);
            lacksSlots |= cursor.open == null;
            if (head.getClockMs() != 0 && now - askedAt < LONGEST_CLOCK_TRIP.toNanos()) {
                copy.clocks().hear(open, head.getClockMs(), now);
                clocksMs.add(head.getClockMs());
            }
            // An earlier format leaves no other way to tell a shard's callers of its doubt.
            Slots covered = head.getDoubted() && copy.storeChecks() ? Slots.NONE : open;
            Runnable caughtUp = () -> confirm(covered, askedAt - head.getAgeNanos());
            if (head.getLatest() == cursor.through) {
                caughtUp.run();
            } else if (!cursor.reading && node.roster().hasGroup(head.getShard())) {
                read(head.getShard(), cursor, caughtUp);
            }
        }
        copy.clocks().agreeOn(clocksMs, now);
        if (heads.getHeadsCount() > 0) {
            copy.noteHeard();
        }
        checks.reviewWaits();
        if (heads.getPartial() || lacksSlots || !copy.isWhole()) {
            retrySoon();
        }
    }

    /** None if they have changed, and the head does not have them. */
    private static Slots openIn(Head head, Cursor cursor) {
        if (!head.getOpen().isEmpty() || (head.hasAgeNanos() && head.getOpenDigest() == 0)) {
            cursor.open = Slots.parse(head.getOpen());
            cursor.openDigest = head.getOpenDigest();
        } else if (head.getOpenDigest() != cursor.openDigest) {
            cursor.open = null;
        }
        return Objects.requireNonNullElse(cursor.open, Slots.NONE);
    }

    private void read(int shard, Cursor cursor, Runnable caughtUp) {
        cursor.reading = true;
        call(shard, WantedRevocations.newBuilder().setAfter(cursor.through), PERIOD, reply -> {
            cursor.reading = false;
            if (!(reply instanceof Reply.Answer answer)) {
                retrySoon();
                return;
            }
            Revocations page = answer.as(Revocations.parser());
            copy.add(page.getListsMap());
            copy.addOperators(page.getOperators());
            // A shard that has gone back may number its next changes below the cursor.
            cursor.through = page.getLatest() < cursor.through ? 0 : page.getThrough();
            if (cursor.through == page.getLatest()) {
                caughtUp.run();
                checks.reviewWaits();
            } else {
                read(shard, cursor, caughtUp);
                // So that waits are reviewed meanwhile.
                retrySoon();
            }
        });
    }

    private void confirm(Slots slots, long asOf) {
        copy.confirm(slots, asOf);
        if (copy.isWhole()) {
            endStart();
        }
    }

    private void retrySoon() {
        if (!retryDue) {
            retryDue = true;
            node.loop().after(RETRY, () -> {
                retryDue = false;
                askForHeads();
            });
        }
    }

    private void call(int shard, WantedRevocations.Builder wanted, Duration budget, Consumer<Reply> done) {
        CallContext context = CallContext.of(Flow.PRICE_FEED, Deadline.after(budget, node.loop()), Trace.NONE);
        byte[] body = WantedPrices.newBuilder().setRevocations(wanted).build().toByteArray();
        node.dependency(Tier.PRICING).call(new Call(context, shard, body), done);
    }
}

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
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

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

    /** A shard that is away for longer does not keep the gateway from serving the others. */
    private static final Duration LONGEST_START = Duration.ofSeconds(2);

    /** How far one shard's changes have been read. */
    private static final class Cursor {
        long through;
        boolean reading;
    }

    private final Node node;
    private final RevocationCopy copy;
    private final Map<Integer, Cursor> cursors = new HashMap<>();

    private Runnable informed = () -> {};
    private long begunAt;
    private boolean begun;
    private boolean asking;
    private boolean retryDue;
    private int failures;

    public RevocationFollower(Node gateway, RevocationCopy copy) {
        this.node = gateway;
        this.copy = copy;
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
            node.loop().every(PERIOD, this::askForHeads);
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
        if (!copy.isWhole()) {
            wanted.setBegunNanosAgo(node.loop().nanos() - begunAt);
        }
        call(0, wanted, BUDGET.multipliedBy(1L << failures), reply -> {
            asking = false;
            if (reply instanceof Reply.Answer answer) {
                failures = 0;
                take(answer.as(RevocationHeads.parser()));
            } else {
                failures = Math.min(failures + 1, MOST_DOUBLINGS);
                retrySoon();
            }
        });
    }

    private void take(RevocationHeads heads) {
        for (Head head : heads.getHeadsList()) {
            Cursor cursor = cursors.computeIfAbsent(head.getShard(), _ -> new Cursor());
            if (head.getLatest() == cursor.through) {
                confirm(head);
            } else if (!cursor.reading && node.roster().hasGroup(head.getShard())) {
                read(head, cursor);
            }
        }
        copy.endRevokedWaits();
        if (heads.getPartial() || !copy.isWhole()) {
            retrySoon();
        }
    }

    private void read(Head head, Cursor cursor) {
        cursor.reading = true;
        call(head.getShard(), WantedRevocations.newBuilder().setAfter(cursor.through), PERIOD, reply -> {
            cursor.reading = false;
            if (!(reply instanceof Reply.Answer answer)) {
                retrySoon();
                return;
            }
            Revocations page = answer.as(Revocations.parser());
            copy.add(page.getListsMap());
            // A shard that has gone back may number its next changes below the cursor.
            cursor.through = page.getLatest() < cursor.through ? 0 : page.getThrough();
            if (cursor.through == page.getLatest()) {
                confirm(head);
                copy.endRevokedWaits();
            } else {
                read(head, cursor);
            }
        });
    }

    private void confirm(Head head) {
        copy.confirm(Slots.parse(head.getOpen()));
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

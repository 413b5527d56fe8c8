package dev.tallowpay.store.replica;

import dev.tallowpay.raft.EntryId;
import dev.tallowpay.rpc.Landmark;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Recollections;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.trust.Watermark;
import java.util.stream.Stream;

/**
 * Raises the {@link Watermark} to what the callers {@linkplain Recollections recollect}, which outlasts a host that goes back
 * as a whole. A replica that has started hears them before it speaks to its peers, so that no lost key is paid again through
 * a caller that knows nothing of it. Use on the loop.
 */
final class CallerWatermarks {
    /** A caller that is looking for a leader dials ten times a second. */
    private static final int LEAST_TICKS = 5;

    /** Any other dials once a second. One that takes longer is down or cut off, and must not stop the group. */
    private static final int MOST_TICKS = 25;

    private final Node node;
    private final Watermark watermark;
    private final long cluster;
    private EntryId announced = EntryId.ORIGIN;
    private Landmark landmark;
    private int ticks;
    private boolean heard;

    CallerWatermarks(Node node, Watermark watermark, long cluster) {
        this.node = node;
        this.watermark = watermark;
        this.cluster = cluster;
        landmark = new Landmark(cluster, 0, 0, 0, 0);
        heard = callers(node).findAny().isEmpty();
        node.recollections().announce(this::landmark);
    }

    boolean heard() {
        return heard;
    }

    void hear(Landmark reached) {
        if (reached.cluster() == cluster) {
            watermark.hear(new EntryId(reached.index(), reached.term(), reached.opening(), reached.checksum()));
        }
    }

    void tick() {
        heard = heard || ++ticks >= MOST_TICKS || (ticks >= LEAST_TICKS && everyCallerHasSpoken());
    }

    private boolean everyCallerHasSpoken() {
        return callers(node).allMatch(node.callers().heard()::contains);
    }

    private static Stream<Peer> callers(Node node) {
        return Stream.of(Tier.LEDGER, Tier.PRICING).flatMap(tier -> node.roster().tier(tier).stream());
    }

    private Landmark landmark() {
        EntryId mark = watermark.latest();
        if (!mark.equals(announced)) {
            announced = mark;
            landmark = new Landmark(cluster, mark.term(), mark.index(), mark.opening(), mark.checksum());
        }
        return landmark;
    }
}

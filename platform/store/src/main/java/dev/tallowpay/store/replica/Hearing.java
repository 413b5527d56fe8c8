package dev.tallowpay.store.replica;

import dev.tallowpay.raft.Position;
import dev.tallowpay.rpc.Landmark;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Recollections;
import dev.tallowpay.rpc.Tier;
import java.util.stream.Stream;

/**
 * Raises the {@link Watermark} to what the callers {@linkplain Recollections recollect}, which outlasts a host that goes back
 * as a whole. A replica that has started hears them before it speaks to its peers: once the group has taken a write, nothing
 * tells an earlier loss from one that was accepted. Use on the loop.
 */
final class Hearing {
    /** A caller that is looking for a leader dials ten times a second. */
    private static final int LEAST_TICKS = 5;

    /** Any other dials once a second. One that takes longer is down or cut off, and must not stop the group. */
    private static final int MOST_TICKS = 25;

    private final Node node;
    private final Watermark watermark;
    private final long cluster;
    private Position announced = Position.ORIGIN;
    private Landmark landmark;
    private int ticks;
    private boolean over;

    Hearing(Node node, Watermark watermark, long cluster) {
        this.node = node;
        this.watermark = watermark;
        this.cluster = cluster;
        landmark = new Landmark(cluster, 0, 0);
        over = witnesses(node).findAny().isEmpty();
        node.recollections().announce(this::landmark);
        hear();
    }

    boolean over() {
        return over;
    }

    /** Takes in what the callers have handed back so far. */
    void hear() {
        node.recollections()
                .handedBack(cluster)
                .ifPresent(reached -> watermark.hear(new Position(reached.index(), reached.term())));
    }

    void tick() {
        over = over || ++ticks >= MOST_TICKS || (ticks >= LEAST_TICKS && everyCallerHasSpoken());
    }

    private boolean everyCallerHasSpoken() {
        return witnesses(node).allMatch(node.callers().heard()::contains);
    }

    private static Stream<Peer> witnesses(Node node) {
        return Stream.of(Tier.LEDGER, Tier.PRICING).flatMap(tier -> node.roster().tier(tier).stream());
    }

    private Landmark landmark() {
        Position mark = watermark.position();
        if (!mark.equals(announced)) {
            announced = mark;
            landmark = new Landmark(cluster, mark.term(), mark.index());
        }
        return landmark;
    }
}

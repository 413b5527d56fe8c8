package dev.tallowpay.domain;

import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Whereabouts;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Gives every shard a command that binds its open slots, wherever they go. It counts slots and not shards, since the cluster may
 * have a shard that this node has not heard of.
 */
public final class SlotRound {
    /** For slots that are changing shards. Doubling this, a round outlasts a handover. */
    private static final Duration FIRST_WAIT = Duration.ofMillis(20);

    private static final int MOST_WAITS = 4;

    private final Background store;
    private final Routing routing;
    private final Command.Builder command;
    private final Consumer<Boolean> done;
    private Slots covered = Slots.NONE;
    private int unanswered;
    private int waits;
    private boolean failed;
    private boolean ended;

    private SlotRound(Background store, Routing routing, Command.Builder command, Consumer<Boolean> done) {
        this.store = store;
        this.routing = routing;
        this.command = command;
        this.done = done;
    }

    /** Gives true once every slot is bound, and false if that could not be had just now. */
    public static void run(Background store, Routing routing, Command.Builder command, Consumer<Boolean> done) {
        new SlotRound(store, routing, command, done).askAll();
    }

    /** By that shard's own answer. */
    public static Slots openOn(int shard, Whereabouts whereabouts) {
        return Placement.parse(whereabouts.getPlacement()).slotsOf(shard).minus(Slots.parse(whereabouts.getFrozen()));
    }

    private void askAll() {
        List<Integer> shards = store.node().roster().groups();
        unanswered = shards.size();
        for (int shard : shards) {
            store.command(shard, command, answer -> took(shard, answer.getBarred()), _ -> {
                failed = true;
                replied();
            });
        }
    }

    private void took(int shard, Whereabouts whereabouts) {
        routing.learn(whereabouts);
        covered = covered.plus(openOn(shard, whereabouts));
        replied();
    }

    private void replied() {
        unanswered--;
        if (ended) {
            return;
        }
        if (covered.size() == Placement.SLOTS || (unanswered == 0 && (failed || waits == MOST_WAITS))) {
            ended = true;
            done.accept(covered.size() == Placement.SLOTS);
        } else if (unanswered == 0) {
            store.node().loop().after(FIRST_WAIT.multipliedBy(1L << waits++), this::askAll);
        }
    }
}

package dev.tallowpay.rpc;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Something that takes calls: a tier's handler, or the way to another tier.
 *
 * <p>Everything runs on the node's {@link Loop}. {@code done} is called exactly once, possibly before
 * {@code call} returns.
 *
 * <p>Where every request passes, {@code done} is a small class and not a lambda: under the nodes' compiler flags, making a
 * lambda that captures anything is a call into the JVM (journal/flat-calls.md).
 */
@FunctionalInterface
public interface Service {
    void call(Call call, Consumer<Reply> done);

    /** Refuses a call before it is built, if any call of this flow to this shard would be refused now; otherwise null. */
    default @Nullable Reply turnAway(Flow flow, int shard) {
        return null;
    }

    /** Hears of a call of this flow that was refused without asking. It is demand all the same. */
    default void dismissed(Flow flow) {}
}

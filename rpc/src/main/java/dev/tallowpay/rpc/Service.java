package dev.tallowpay.rpc;

import java.util.function.Consumer;

/**
 * Something that takes calls: a tier's handler, or the way to another tier.
 *
 * <p>Everything runs on the node's {@link Loop}. {@code done} is called exactly once, possibly before
 * {@code call} returns.
 */
@FunctionalInterface
public interface Service {
    void call(Call call, Consumer<Reply> done);
}

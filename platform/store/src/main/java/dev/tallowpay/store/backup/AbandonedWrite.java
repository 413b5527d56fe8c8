package dev.tallowpay.store.backup;

import dev.tallowpay.store.api.v4.Decision;
import dev.tallowpay.store.api.v4.Write;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * A write in an archived log that the cluster does not go on from.
 *
 * @param decision none if the log before it cannot be replayed
 * @param amount the money that it names. For a funding, a void, or a capture of everything, that of its order, if that is known
 */
public record AbandonedWrite(int group, long timeMs, Write write, Optional<Decision> decision, OptionalLong amount) {}

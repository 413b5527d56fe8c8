package dev.tallowpay.store.recent;

import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Entry;

/**
 * One of a merchant's order events.
 *
 * @param merchant its id
 * @param entry a serialized {@link Entry}
 */
public record Posted(Span merchant, long sequence, long postedMs, Span entry) {
    public static final long NO_ORDER = -1;

    /** When the entry was posted, or {@link #NO_ORDER} if it is about none. Before format 6, a credit seems earlier than it was. */
    public static long timeOf(Span entry) {
        long timeMs = 0;
        long transitMs = 0;
        for (var field = new FieldReader(entry); field.next(); ) {
            switch (field.number()) {
                case Entry.KIND_FIELD_NUMBER -> {
                    if (!isAboutAnOrder((int) field.integer())) {
                        return NO_ORDER;
                    }
                }
                case Entry.TIME_MS_FIELD_NUMBER -> timeMs = field.sint64();
                case Entry.TRANSIT_MS_FIELD_NUMBER -> transitMs = field.sint64();
                default -> {}
            }
        }
        return Math.max(0, timeMs + transitMs);
    }

    private static boolean isAboutAnOrder(int kind) {
        return kind != Entry.Kind.PAYOUT_VALUE && kind != Entry.Kind.TOP_UP_VALUE && kind != Entry.Kind.LOSS_VALUE;
    }
}

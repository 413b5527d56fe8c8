package dev.tallowpay.store.api;

import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.EntryOrBuilder;
import java.util.Comparator;

/** What tells one step of an order from its others, and is the same on every party's side. A version alone comes again after a loss. */
public record OrderStep(long timeMs, long version, Entry.Kind kind) {
    public static final Comparator<OrderStep> IN_ORDER = Comparator.comparingLong(OrderStep::timeMs)
            .thenComparingLong(OrderStep::version)
            .thenComparing(OrderStep::kind);

    public static OrderStep of(EntryOrBuilder entry) {
        return new OrderStep(entry.getTimeMs(), entry.getStatus().getVersion(), entry.getKind());
    }

    /** The entry as its owner may be shown it: without the key of another party's request. */
    public static Entry.Builder withoutKeys(Entry entry) {
        Entry.Builder shown = entry.toBuilder().clearKey();
        if (entry.getStatus().hasKey()) {
            shown.getStatusBuilder().clearKey();
        }
        return shown;
    }
}

package dev.tallowpay.store.history;

import dev.tallowpay.store.api.v4.CreditQuery;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Party;

/** Which entry a {@link CreditQuery} asks for. */
public final class Credits {
    private Credits() {}

    /** Under whose name the indexes have it. That of a refund is the order's shopper, whoever gets the money. */
    public static Party payerOf(Party owner, CreditQuery credit) {
        return credit.getRefundVersion() != 0 && owner.hasShopper() ? owner : credit.getPayer();
    }

    /** The entry must be the owner's, and have the query's serial. */
    public static boolean isSought(Party owner, Entry entry, CreditQuery credit) {
        if (credit.getRefundVersion() == 0) {
            return entry.getKind() == Entry.Kind.TOP_UP
                    && entry.getCounterparty().equals(credit.getPayer());
        }
        return entry.getKind() == Entry.Kind.REFUND
                && entry.getStatus().getVersion() == credit.getRefundVersion()
                && (credit.getRefundedMs() == 0 || entry.getTimeMs() == credit.getRefundedMs())
                && (owner.hasShopper() || entry.getCounterparty().equals(credit.getPayer()));
    }
}

package dev.tallowpay.store.table;

/** What an owner's row holds. The order is part of the format. */
public enum RowKind {
    /** An {@code Account}. */
    ACCOUNT,
    /** An {@code EditsRecord}. */
    EDITS,
    /** An {@code ExpiringKeyRecord} by its key's serial, or a result that several share. */
    EXPIRING_KEY,
    /** A {@code ProductRecord} by its SKU. */
    PRODUCT,
    /** A {@code ReservationRecord} by its id. */
    RESERVATION,
    /** A {@code HoldRecord} by its order. */
    HOLD,
    /** A {@code FenceRecord} by its merchant. */
    FENCE,
    /** A {@code MerchantRecord}: its last id, a product that awaits a bar, or its grace. */
    MERCHANT
}

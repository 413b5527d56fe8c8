package dev.tallowpay.store.commands;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.MerchantRecord;
import dev.tallowpay.store.rows.Rows;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;

/**
 * What each operator has pledged to the fundings that it has referred, and has yet to be debited. That debit cannot be declined, so
 * its floor counts the pledges as spent. The debit ends a pledge, and so does word that the key was declined or closed.
 */
public record Pledges(Rows rows) {
    private static final Span ROW = Span.of("\0pledged");

    static byte[] rowOf(byte[] operator) {
        return StorageKeys.row(operator, RowKind.MERCHANT, ROW);
    }

    long of(byte[] operator) {
        return rows.get(MerchantRecord.parser(), rowOf(operator)).getPledged();
    }

    /** A debit has no pledge if an earlier format referred its key, or if the pledge went with a loss. */
    void add(byte[] operator, long change) {
        long before = of(operator);
        long after = Math.max(0, before + change);
        if (after != before) {
            rows.put(
                    rowOf(operator),
                    MerchantRecord.newBuilder().setPledged(after).build().toByteArray());
        }
    }
}

package dev.tallowpay.store.commands;

import com.google.protobuf.ByteString;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.FenceRecord;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.history.SealedOrder;
import dev.tallowpay.store.requests.FlatEntry;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.requests.Step;
import dev.tallowpay.store.rows.Rows;
import dev.tallowpay.store.table.Records;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;
import java.util.Optional;

/**
 * A shopper's card orders that have nothing but their sale, each as a row. A funding learns its merchant from the sale, and must not
 * wait for the archive while the order's time runs out. Owners are given by their keys.
 */
public record UnfundedOrders(Rows rows, Step step) {
    /** They lie among the fences, whose names are text, and so never have this byte. */
    private static final Span ROW = Span.of(new byte[] {(byte) 0xFF});

    /**
     * Follows every entry that is posted.
     *
     * @param own it is of the owner's own write, and so the first of its order if it is a sale
     */
    void note(byte[] owner, long sequence, FlatEntry entry, boolean own) {
        boolean sale = entry.kind() == Entry.Kind.ORDER_VALUE;
        if (!(sale ? entry.terms().card() : entry.version() != 0)
                || !Parties.isShopper(owner)
                || step.format() < KnownCommands.UNFUNDED_FORMAT) {
            return;
        }
        byte[] row = rowOf(owner, entry.serial());
        if (sale && own) {
            FenceRecord.Builder record = FenceRecord.newBuilder()
                    .setUnfunded(Records.parse(Entry.parser(), entry.bytes()))
                    .setUnfundedSequence(sequence);
            rows.put(row, record.build().toByteArray());
        } else if (rows.mayExist(row)) {
            rows.delete(row);
        }
    }

    public Optional<SealedOrder> find(byte[] owner, ByteString serial) {
        return Optional.of(rows.get(FenceRecord.parser(), rowOf(owner, Span.of(serial.toByteArray()))))
                .filter(FenceRecord::hasUnfunded)
                .map(record -> SealedOrder.UNKNOWN.with(record.getUnfundedSequence(), record.getUnfunded()));
    }

    private static byte[] rowOf(byte[] shopper, Span serial) {
        return StorageKeys.row(shopper, RowKind.FENCE, Span.join(ROW, serial));
    }
}

package dev.tallowpay.store.commands;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Capture;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.KeylessRecord;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.rows.Rows;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;

/**
 * Fundings, captures and voids that were restored without their keys, which earlier formats told nobody. The first request that asks
 * for just such a step is taken for its replay, which would else be told that it was not applied. Merchants are given by their keys.
 */
record KeylessSteps(Rows rows) {
    private static final Span ROW = Span.of("k");

    static boolean isRow(byte[] key) {
        return StorageKeys.kind(key) == RowKind.MERCHANT
                && StorageKeys.nameOf(key).startsWith(ROW);
    }

    void add(byte[] merchant, OrderId order, Entry step) {
        byte[] row = rowOf(merchant, order);
        rows.put(
                row,
                rows.get(KeylessRecord.parser(), row).toBuilder()
                        .addSteps(step)
                        .build()
                        .toByteArray());
    }

    /** Returns whether the write is now the one that made such a step. */
    boolean claim(byte[] merchant, OrderId order, Write write) {
        byte[] row = rowOf(merchant, order);
        KeylessRecord open = rows.get(KeylessRecord.parser(), row);
        for (int i = 0; i < open.getStepsCount(); i++) {
            if (asksFor(write, open.getSteps(i))) {
                rows.put(row, open.toBuilder().removeSteps(i).build().toByteArray());
                return true;
            }
        }
        return false;
    }

    private static boolean asksFor(Write write, Entry step) {
        Capture capture = write.getCapture();
        return switch (step.getKind()) {
            case FUNDING ->
                write.hasFund()
                        && write.getFund().getOperator().equals(step.getStatus().getFunder())
                        && write.getFund().getReference().equals(step.getReference());
            case CAPTURE ->
                write.hasCapture()
                        && step.getStatus().getCaptured()
                                == (capture.hasAmount() ? capture.getAmount() : -step.getHeldChange());
            case VOID -> write.hasVoidHold();
            default -> false;
        };
    }

    private static byte[] rowOf(byte[] merchant, OrderId order) {
        return StorageKeys.row(merchant, RowKind.MERCHANT, Span.join(ROW, Span.of(order.toByteArray())));
    }
}

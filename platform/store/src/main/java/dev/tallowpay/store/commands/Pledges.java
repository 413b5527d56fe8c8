package dev.tallowpay.store.commands;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Referrals;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.MerchantRecord;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.requests.FlatEntry;
import dev.tallowpay.store.requests.Step;
import dev.tallowpay.store.rows.Rows;
import dev.tallowpay.store.table.Records;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;
import java.util.function.UnaryOperator;

/**
 * What each operator may yet be debited unasked, which its floor therefore counts as spent: the fundings that it has referred, and the
 * fees that refunds may take back. The debit ends a funding's pledge, and so does word that its key is decided. After a loss that word
 * can come twice, or a key can be referred twice. So each pledge is a row, where format 8 had only their sum.
 */
public record Pledges(Rows rows, Step step) {
    private static final Span ROW = Span.of("\0pledged");

    /** Far beyond the floor, and no sum overflows. */
    private static final long MOST_FEES = 1L << 61;

    static byte[] rowOf(byte[] operator) {
        return StorageKeys.row(operator, RowKind.MERCHANT, ROW);
    }

    long of(byte[] operator) {
        MerchantRecord sums = read(rowOf(operator));
        return areNamed() ? sums.getNamedPledges() + sums.getReturnableFees() : sums.getPledged();
    }

    /** Returns what will {@link #end} it, or 0. */
    long make(byte[] operator, Text keyAtMerchant, long amount) {
        if (amount == 0 || step.format() < KnownCommands.PLEDGE_FORMAT) {
            return 0;
        }
        if (!areNamed()) {
            addUnnamed(operator, amount);
            return amount;
        }
        long name = Referrals.pledgeOf(keyAtMerchant);
        set(operator, name, amount);
        return name;
    }

    void end(byte[] operator, long pledge) {
        if (areNamed()) {
            set(operator, pledge, 0);
        } else {
            addUnnamed(operator, -pledge);
        }
    }

    /** For each entry that an operator is sent. */
    void follow(byte[] operator, FlatEntry entry) {
        if (entry.kind() == Entry.Kind.FUNDING_VALUE) {
            Text key = Records.parse(Entry.parser(), entry.bytes())
                    .getStatus()
                    .getKey()
                    .getText();
            end(operator, areNamed() ? Referrals.pledgeOf(key) : -entry.change());
        } else if (entry.kind() == Entry.Kind.FEES_VALUE && areNamed()) {
            change(
                    operator,
                    sums -> sums.setReturnableFees(
                            Math.clamp(sums.getReturnableFees() + entry.change(), 0, MOST_FEES)));
        }
    }

    boolean areNamed() {
        return step.format() >= KnownCommands.NAMED_PLEDGE_FORMAT;
    }

    private void set(byte[] operator, long name, long amount) {
        byte[] row = StorageKeys.row(operator, RowKind.MERCHANT, Span.join(ROW, Span.of(Long.toHexString(name))));
        long before = read(row).getPledged();
        if (amount == before) {
            return;
        }
        if (amount == 0) {
            rows.delete(row);
        } else {
            rows.put(row, MerchantRecord.newBuilder().setPledged(amount).build().toByteArray());
        }
        change(operator, sums -> sums.setNamedPledges(sums.getNamedPledges() + amount - before));
    }

    /** A debit has no pledge if an earlier format referred its key, or if the pledge went with a loss. */
    private void addUnnamed(byte[] operator, long amount) {
        change(operator, sums -> sums.setPledged(Math.max(0, sums.getPledged() + amount)));
    }

    private void change(byte[] operator, UnaryOperator<MerchantRecord.Builder> change) {
        MerchantRecord before = read(rowOf(operator));
        MerchantRecord after = change.apply(before.toBuilder()).build();
        if (!after.equals(before)) {
            rows.put(rowOf(operator), after.toByteArray());
        }
    }

    private MerchantRecord read(byte[] row) {
        return rows.get(MerchantRecord.parser(), row);
    }
}

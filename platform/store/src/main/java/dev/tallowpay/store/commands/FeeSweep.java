package dev.tallowpay.store.commands;

import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.requests.Owner;
import dev.tallowpay.store.rows.Rows;
import dev.tallowpay.store.table.StorageKeys;
import java.util.List;

/** A tick's sending of the fees that are due. Those for an operator whose shard can take no more go on adding up. */
record FeeSweep(OwedFees fees, Notices notices, Rows rows) {
    private static final int PER_TICK = 1_000;

    /** Runs {@code changing} before each. Returns whether more may be due. */
    boolean sendDue(Runnable changing) {
        List<OwedFees.Sum> due = dueBy(notices.step().timeMs());
        for (OwedFees.Sum sum : due) {
            changing.run();
            fees.remove(sum.row());
            if (sum.amount() != 0) {
                notices.sendFees(Owner.of(StorageKeys.ownerOf(sum.row())), sum.operator(), sum.amount());
            }
        }
        return due.size() == PER_TICK;
    }

    /** What a tick would read by this time. */
    List<Fetch> fetchesUntil(long timeMs) {
        return dueBy(timeMs).stream()
                .map(OwedFees.Sum::operator)
                .distinct()
                .map(StorageKeys::owner)
                .filter(operator -> notices.holdings().isOpen(operator) && rows.mayBeOnDisk(operator))
                .map(operator -> new Fetch(Fetch.Kind.RECORD, () -> rows.fetch(operator)))
                .toList();
    }

    private List<OwedFees.Sum> dueBy(long timeMs) {
        return fees.dueBy(timeMs)
                .filter(sum -> notices.holdings().isOpen(sum.row())
                        && notices.obstacleTo(StorageKeys.owner(sum.operator())) == null)
                .limit(PER_TICK)
                .toList();
    }
}

package dev.tallowpay.store.commands;

import dev.tallowpay.store.api.v4.FenceRecord;
import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Recalled;
import dev.tallowpay.store.requests.FlatNotice;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.rows.Rows;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;

/** The one source of releases, on a shopper's shard: a reservation is released only once it can never pay. */
public record Fences(Rows rows, Notices notices, GroupRecord.Builder group) {
    public static byte[] rowOf(byte[] shopper, byte[] merchant) {
        return StorageKeys.row(shopper, RowKind.FENCE, Parties.idOf(merchant));
    }

    boolean stops(byte[] shopper, byte[] merchant, long reservation) {
        return reservation != 0
                && (reservation <= group.getFencedThrough()
                        || reservation
                                <= rows.get(FenceRecord.parser(), rowOf(shopper, merchant))
                                        .getThrough());
    }

    long allStoppedThrough() {
        return group.getFencedThrough();
    }

    /** Reservations that their merchant's shard has lost cannot be fenced by name. */
    void stopAllThrough(long reservation) {
        group.setFencedThrough(Math.max(group.getFencedThrough(), reservation));
    }

    /**
     * A key that is settled for good can never pay again. Any other can, even one of a cart edit once it is forgotten, so
     * there the fence is raised. While no payment could reach the merchant it does nothing, and the reservation stays overdue.
     *
     * @param key what history has of the reservation's key
     */
    void releaseUnlessPaid(byte[] shopper, Recalled key, Party merchant, long reservation) {
        byte[] to = StorageKeys.owner(merchant);
        boolean paid = key.getEntry().getReservation() == reservation
                && key.getEntry().getCounterparty().equals(merchant);
        if (paid || reservation == 0 || notices.obstacleTo(to) != null) {
            return;
        }
        if (key.getKeyCase() == Recalled.KeyCase.KEY_NOT_SET && !stops(shopper, to, reservation)) {
            rows.put(
                    rowOf(shopper, to),
                    FenceRecord.newBuilder().setThrough(reservation).build().toByteArray());
        }
        notices.send(FlatNotice.releasing(to, reservation));
    }
}

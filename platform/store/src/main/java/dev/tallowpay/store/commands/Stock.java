package dev.tallowpay.store.commands;

import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OrderLine;
import dev.tallowpay.store.api.v4.ProductRecord;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.api.v4.ReservationRecord;
import dev.tallowpay.store.api.v4.Reserve;
import dev.tallowpay.store.api.v4.Reserved;
import dev.tallowpay.store.api.v4.Supply;
import dev.tallowpay.store.api.v4.Units;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.requests.Answers;
import dev.tallowpay.store.requests.FlatEntry;
import dev.tallowpay.store.requests.Step;
import dev.tallowpay.store.table.Records;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sets units aside on their merchant's shard. A reservation ends only by a notice from the shopper's or a recount, and never by time. */
public record Stock(Shelves shelves, Reservations reservations, Step step) {
    Answer reserve(byte[] merchant, Reserve reserve, long roomBytes) {
        ReservationRecord open = reservations.find(
                merchant, reserve.getShopper(), reserve.getKey().getText());
        if (open != null) {
            return open.getKey().getFingerprint().equals(reserve.getKey().getFingerprint())
                            && reserve.getLinesList().stream()
                                    .allMatch(line -> covers(open, shelves.get(merchant, line.getSku())))
                    ? reserved(open.getId())
                    : Answers.rejected(Rejection.Reason.KEY_RESERVING);
        }
        // A basket may name a product twice.
        Map<String, Integer> wanted = new LinkedHashMap<>();
        reserve.getLinesList().forEach(line -> wanted.merge(line.getSku(), line.getQuantity(), Integer::sum));
        List<ProductRecord> limited = new ArrayList<>();
        ReservationRecord.Builder reservation = ReservationRecord.newBuilder();
        String awaited = null;
        for (Map.Entry<String, Integer> line : wanted.entrySet()) {
            ProductRecord record = shelves.get(merchant, line.getKey());
            if (!record.hasProduct()) {
                return Answers.unknownProduct(line.getKey());
            }
            if (record.getDoubt() != 0) {
                return Answers.rejected(Rejection.Reason.HISTORY_LOST);
            }
            if (record.getProduct().hasStock()) {
                if (record.getProduct().getStock() < line.getValue()) {
                    if (step.format() < KnownCommands.STOCK_FORMAT
                            || supplyOf(merchant, record).getAtMost() < line.getValue()) {
                        return outOfStock(line.getKey());
                    }
                    awaited = line.getKey();
                }
                limited.add(record);
                reservation.addUnits(Units.newBuilder()
                        .setSku(line.getKey())
                        .setQuantity(line.getValue())
                        .setCount(record.getCount()));
            }
        }
        if (awaited != null) {
            return Answers.rejected(Rejection.newBuilder()
                    .setReason(Rejection.Reason.STOCK_UNAVAILABLE)
                    .setSku(awaited)
                    .build());
        }
        if (limited.isEmpty()) {
            return reserved(0);
        }
        if (!reservations.haveRoomFor(merchant, roomBytes)) {
            return Answers.rejected(Rejection.Reason.BACKLOGGED);
        }
        for (int i = 0; i < limited.size(); i++) {
            shelves.add(merchant, limited.get(i), -reservation.getUnits(i).getQuantity());
        }
        long id = shelves.nextId(merchant);
        reservations.put(
                Reservations.rowOf(merchant, id),
                reservation
                        .setId(id)
                        .setShopper(reserve.getShopper())
                        .setKey(reserve.getKey())
                        .setMadeMs(step.timeMs())
                        .build());
        return reserved(id);
    }

    public Supply supplyOf(byte[] merchant, ProductRecord record) {
        if (!record.getProduct().hasStock()) {
            return Supply.newBuilder()
                    .setFree(Long.MAX_VALUE)
                    .setAtMost(Long.MAX_VALUE)
                    .build();
        }
        long free = record.getProduct().getStock();
        return Supply.newBuilder()
                .setFree(free)
                .setAtMost(free + Math.max(0, reservations.unitsOf(merchant, record.getCount()) - record.getOwed()))
                .build();
    }

    /** A stock may have been set since the reservation was made. That one must then be fenced, and another made. */
    private static boolean covers(ReservationRecord reservation, ProductRecord record) {
        return !record.getProduct().hasStock()
                || reservation.getUnitsList().stream().anyMatch(units -> units.getCount() == record.getCount());
    }

    /** Ends the sale's reservation, and returns its units. */
    List<Units> sell(byte[] merchant, FlatEntry sale) {
        List<Units> units = reservations.remove(Reservations.rowOf(merchant, sale.reservation()));
        return units.isEmpty() ? takeAgain(merchant, Records.parse(Entry.parser(), sale.bytes())) : units;
    }

    /** An accepted loss has taken this shard back to before the reservation. The units are sold all the same. */
    private List<Units> takeAgain(byte[] merchant, Entry sale) {
        List<Units> units = new ArrayList<>();
        for (OrderLine line : sale.getLinesList()) {
            ProductRecord record = shelves.get(merchant, line.getSku());
            if (record.getProduct().hasStock() && Shelves.setAfter(record) < sale.getReservation()) {
                shelves.add(merchant, record, -line.getQuantity());
                units.add(Units.newBuilder()
                        .setSku(line.getSku())
                        .setQuantity(line.getQuantity())
                        .setCount(record.getCount())
                        .build());
            }
        }
        return units;
    }

    /** A second release of one id finds nothing. */
    void release(byte[] merchant, long reservation) {
        shelves.giveBack(merchant, reservations.remove(Reservations.rowOf(merchant, reservation)));
    }

    private static Answer reserved(long id) {
        return Answer.newBuilder()
                .setReserved(Reserved.newBuilder().setReservation(id))
                .build();
    }

    private static Answer outOfStock(String sku) {
        return Answer.newBuilder()
                .setReserved(Reserved.newBuilder()
                        .setOutOfStock(Decline.newBuilder()
                                .setReason(Decline.Reason.OUT_OF_STOCK)
                                .setSku(sku)))
                .build();
    }
}

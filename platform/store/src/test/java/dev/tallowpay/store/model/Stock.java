package dev.tallowpay.store.model;

import static dev.tallowpay.store.api.Names.merchant;
import static dev.tallowpay.store.api.Names.shopper;

import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Applied;
import dev.tallowpay.store.api.v4.ChangePrice;
import dev.tallowpay.store.api.v4.ChangeStock;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.Fence;
import dev.tallowpay.store.api.v4.Notice;
import dev.tallowpay.store.api.v4.Overdue;
import dev.tallowpay.store.api.v4.OverdueQuery;
import dev.tallowpay.store.api.v4.Product;
import dev.tallowpay.store.api.v4.ProductRecord;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.api.v4.ReservationRecord;
import dev.tallowpay.store.api.v4.Reserve;
import dev.tallowpay.store.api.v4.Reserved;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.api.v4.Units;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Products and their units on a merchant's group, and the fences on a shopper's. */
record Stock(ModelGroup group) {
    static final long MOST_UNITS = 1_000_000_000_000L;

    /** A stock begins a new count, so no unit that is reserved or held comes on top. */
    Answer put(OwnerState merchant, Product product) {
        ProductRecord.Builder record = ProductRecord.newBuilder().setProduct(product);
        if (product.hasStock()) {
            record.setCount(merchant.nextId(group.timeMs()));
        }
        merchant.products.put(product.getSku(), record.build());
        return Answers.APPLIED;
    }

    Answer reprice(OwnerState merchant, ChangePrice change) {
        ProductRecord changed = merchant.products.computeIfPresent(
                change.getSku(),
                (_, record) -> record.toBuilder()
                        .setProduct(record.getProduct().toBuilder()
                                .setPrice(change.getPrice())
                                .setHoldS(
                                        change.hasHoldS()
                                                ? change.getHoldS()
                                                : record.getProduct().getHoldS()))
                        .build());
        return changed == null ? unknown(change.getSku()) : Answers.APPLIED;
    }

    Answer remove(OwnerState merchant, String sku) {
        ProductRecord removed = merchant.products.remove(sku);
        return removed == null
                ? unknown(sku)
                : Answers.applied(Applied.newBuilder().setRemoved(removed.getProduct()));
    }

    Answer change(OwnerState merchant, ChangeStock change) {
        ProductRecord record = merchant.products.get(change.getSku());
        if (record == null) {
            return unknown(change.getSku());
        }
        if (!record.getProduct().hasStock()) {
            return Answers.declined(Decline.Reason.PRODUCT_UNLIMITED);
        }
        long after = record.getProduct().getStock() + change.getChange();
        if (after < 0 || (change.getChange() > 0 && after > MOST_UNITS)) {
            return Answers.declined(Decline.Reason.STOCK_OUT_OF_RANGE);
        }
        add(merchant, change.getSku(), record.getCount(), change.getChange());
        return Answers.applied(Applied.newBuilder().setStock(after));
    }

    Answer reserve(Reserve reserve) {
        OwnerState merchant = group.owner(merchant(reserve.getMerchant()));
        for (ReservationRecord open : merchant.reservations.values()) {
            if (open.getShopper().equals(reserve.getShopper())
                    && open.getKey().getText().equals(reserve.getKey().getText())) {
                List<Long> counts =
                        open.getUnitsList().stream().map(Units::getCount).toList();
                boolean whole = reserve.getLinesList().stream()
                        .map(line -> merchant.products.getOrDefault(line.getSku(), ProductRecord.getDefaultInstance()))
                        .filter(record -> record.getProduct().hasStock())
                        .allMatch(record -> counts.contains(record.getCount()));
                return whole
                                && open.getKey()
                                        .getFingerprint()
                                        .equals(reserve.getKey().getFingerprint())
                        ? reserved(Reserved.newBuilder().setReservation(open.getId()))
                        : Answers.rejected(Rejection.Reason.KEY_RESERVING);
            }
        }
        // A basket may name a product twice.
        Map<String, Integer> wanted = new LinkedHashMap<>();
        reserve.getLinesList().forEach(line -> wanted.merge(line.getSku(), line.getQuantity(), Integer::sum));
        List<Units> units = new ArrayList<>();
        String awaited = null;
        for (Map.Entry<String, Integer> line : wanted.entrySet()) {
            ProductRecord record = merchant.products.get(line.getKey());
            if (record == null) {
                return unknown(line.getKey());
            }
            if (!record.getProduct().hasStock()) {
                continue;
            }
            if (record.getProduct().getStock() < line.getValue()) {
                awaited = line.getKey();
            }
            if (record.getProduct().getStock() + reservedOf(merchant, record.getCount()) < line.getValue()) {
                return reserved(Reserved.newBuilder()
                        .setOutOfStock(Decline.newBuilder()
                                .setReason(Decline.Reason.OUT_OF_STOCK)
                                .setSku(line.getKey())));
            }
            units.add(Units.newBuilder()
                    .setSku(line.getKey())
                    .setQuantity(line.getValue())
                    .setCount(record.getCount())
                    .build());
        }
        if (awaited != null) {
            return Answers.rejected(Rejection.newBuilder()
                    .setReason(Rejection.Reason.STOCK_UNAVAILABLE)
                    .setSku(awaited)
                    .build());
        }
        return reserved(Reserved.newBuilder().setReservation(units.isEmpty() ? 0 : setAside(merchant, reserve, units)));
    }

    private static long reservedOf(OwnerState merchant, long count) {
        return merchant.reservations.values().stream()
                .flatMap(open -> open.getUnitsList().stream())
                .filter(units -> units.getCount() == count)
                .mapToLong(Units::getQuantity)
                .sum();
    }

    private long setAside(OwnerState merchant, Reserve reserve, List<Units> units) {
        units.forEach(some -> add(merchant, some.getSku(), some.getCount(), -some.getQuantity()));
        long id = merchant.nextId(group.timeMs());
        merchant.reservations.put(
                id,
                ReservationRecord.newBuilder()
                        .setId(id)
                        .setShopper(reserve.getShopper())
                        .setKey(reserve.getKey())
                        .addAllUnits(units)
                        .setMadeMs(group.timeMs())
                        .build());
        return id;
    }

    void fence(Fence fence) {
        releaseUnlessPaid(
                group.owner(shopper(fence.getShopper())), fence.getKey(), fence.getMerchant(), fence.getReservation());
    }

    /**
     * The one source of releases, on the shopper's group. A key that is settled for good can never pay again. Any other
     * can, even one of a cart edit once it is forgotten, so there the fence is raised.
     */
    void releaseUnlessPaid(OwnerState shopper, Text key, String merchant, long reservation) {
        boolean paid = shopper.entries.stream()
                .anyMatch(entry -> entry.getKey().getText().equals(key)
                        && entry.getCounterparty().getMerchant().equals(merchant)
                        && entry.getReservation() == reservation);
        if (paid) {
            return;
        }
        OwnerState.Settled settled = shopper.keys.get(key);
        if (settled == null || settled.expiresAt() != OwnerState.Settled.NEVER) {
            shopper.fences.merge(merchant, reservation, Math::max);
        }
        group.send(Notice.newBuilder()
                .setTo(merchant(merchant))
                .setRelease(reservation)
                .build());
    }

    /** A second release of one id finds nothing. */
    void release(OwnerState merchant, long reservation) {
        giveBack(merchant, sell(merchant, reservation));
    }

    /** Ends the reservation, and returns its units. There are none for a sale without one. */
    List<Units> sell(OwnerState merchant, long reservation) {
        ReservationRecord ended = merchant.reservations.remove(reservation);
        return ended == null ? List.of() : ended.getUnitsList();
    }

    static void giveBack(OwnerState merchant, List<Units> units) {
        units.forEach(some -> add(merchant, some.getSku(), some.getCount(), some.getQuantity()));
    }

    Overdue overdue(OverdueQuery query) {
        record Open(String merchant, ReservationRecord record) {}
        Overdue.Builder overdue = Overdue.newBuilder();
        group.owners().stream()
                .flatMap(owner ->
                        owner.reservations.values().stream().map(record -> new Open(owner.party.getMerchant(), record)))
                .filter(open -> group.timeMs() - open.record().getMadeMs() >= query.getOlderThanMs())
                .sorted(Comparator.comparingLong(open -> open.record().getMadeMs()))
                .limit(query.getLimit())
                .forEach(open -> overdue.addReservationsBuilder()
                        .setMerchant(open.merchant())
                        .setShopper(open.record().getShopper())
                        .setKey(open.record().getKey().getText())
                        .setReservation(open.record().getId()));
        return overdue.build();
    }

    private static void add(OwnerState merchant, String sku, long count, long units) {
        ProductRecord record = merchant.products.get(sku);
        if (record != null && record.getCount() == count) {
            Product product = record.getProduct();
            merchant.products.put(
                    sku,
                    record.toBuilder()
                            .setProduct(product.toBuilder().setStock(product.getStock() + units))
                            .build());
        }
    }

    private static Answer reserved(Reserved.Builder reserved) {
        return Answer.newBuilder().setReserved(reserved).build();
    }

    private static Answer unknown(String sku) {
        return Answers.rejected(Rejection.newBuilder()
                .setReason(Rejection.Reason.UNKNOWN_PRODUCT)
                .setSku(sku)
                .build());
    }
}

package dev.tallowpay.store.commands;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OrderLine;
import dev.tallowpay.store.api.v4.ProductRecord;
import dev.tallowpay.store.api.v4.Recount;
import dev.tallowpay.store.api.v4.Shipment;
import dev.tallowpay.store.moves.Holdings;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.requests.Step;
import dev.tallowpay.store.table.Records;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;
import dev.tallowpay.store.table.Table;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Old data may have units on the shelf that were sold in what is lost. So its limited products are <em>in doubt</em>, and are
 * not sold, until the sales that their shoppers' histories still show have been taken off. See journal/recounting-stock.md.
 */
public record Recounts(Holdings holdings, Table table, Stock stock, Step step) {
    /** Reads every product in one step, which only an operator asks for, of slots that were taking no writes. */
    void doubt(Slots slots) {
        slots.stream().forEach(slot -> {
            byte[] bucket = StorageKeys.bucketOf(slot, RowKind.PRODUCT);
            table.scan(bucket, bucket, (key, value) -> {
                inDoubt(value).ifPresent(record -> stock.shelves().rows().put(key, record.toByteArray()));
                return true;
            });
        });
    }

    /** The same for part of an old copy of slots. */
    public Shipment inDoubt(Shipment old) {
        Shipment.Builder shipment = old.toBuilder();
        for (Shipment.Row.Builder row : shipment.getRowsBuilderList()) {
            if (StorageKeys.kind(row.getKey().toByteArray()) == RowKind.PRODUCT) {
                inDoubt(row.getValue().toByteArray()).ifPresent(record -> row.setValue(record.toByteString()));
            }
        }
        return shipment.build();
    }

    void apply(Recount recount) {
        Shelves shelves = stock.shelves();
        Map<ByteString, Recount.Item> due = new LinkedHashMap<>();
        for (Recount.Item item : recount.getItemsList()) {
            byte[] merchant = merchantOf(item);
            if (item.getDoubt() != 0
                    && holdings.isOpen(merchant)
                    && shelves.get(merchant, item.getSku()).getDoubt() == item.getDoubt()) {
                due.put(ByteString.copyFrom(Shelves.rowOf(merchant, item.getSku())), item);
            }
        }
        for (byte[] row : stock.reservations().withUnitsOf(product -> due.containsKey(ByteString.copyFrom(product)))) {
            end(row);
        }
        for (Recount.Item item : due.values()) {
            ProductRecord before = shelves.get(merchantOf(item), item.getSku());
            long writtenOff = Math.max(before.getWrittenOff(), item.getUnmatched());
            shelves.add(
                    merchantOf(item),
                    before.toBuilder().clearDoubt().setWrittenOff(writtenOff).build(),
                    before.getWrittenOff() - writtenOff);
        }
    }

    /** For a lost sale that is about to arrive again, and will then take its units itself. */
    void undoFor(byte[] merchant, Entry sale) {
        for (OrderLine line : sale.getLinesList()) {
            ProductRecord record = stock.shelves().get(merchant, line.getSku());
            long units = Math.min(record.getWrittenOff(), line.getQuantity());
            if (units > 0 && Shelves.setAfter(record) < sale.getReservation()) {
                stock.shelves()
                        .add(
                                merchant,
                                record.toBuilder()
                                        .setWrittenOff(record.getWrittenOff() - units)
                                        .build(),
                                units);
            }
        }
    }

    /** It can never pay, or its sale is among the unmatched. Sales from before a stock was set are not, so those units stay away. */
    private void end(byte[] reservation) {
        byte[] merchant = StorageKeys.ownerOf(reservation);
        Shelves shelves = stock.shelves();
        shelves.giveBack(
                merchant,
                stock.reservations().remove(reservation).stream()
                        .filter(units -> Reservations.idOf(reservation)
                                > Shelves.setAfter(shelves.get(merchant, units.getSku())))
                        .toList());
    }

    /** Empty for a product that is not limited. */
    private Optional<ProductRecord> inDoubt(byte[] row) {
        return Optional.of(Records.parse(ProductRecord.parser(), row))
                .filter(record -> record.getProduct().hasStock())
                .map(record -> record.toBuilder()
                        .setDoubt(Math.max(record.getDoubt() + 1, step.timeMs()))
                        .build());
    }

    private static byte[] merchantOf(Recount.Item item) {
        return Parties.keyOf(Names.merchant(item.getMerchant()));
    }
}

package dev.tallowpay.store.commands;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Applied;
import dev.tallowpay.store.api.v4.ChangePrice;
import dev.tallowpay.store.api.v4.ChangeStock;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.MerchantRecord;
import dev.tallowpay.store.api.v4.Offer;
import dev.tallowpay.store.api.v4.Product;
import dev.tallowpay.store.api.v4.ProductRecord;
import dev.tallowpay.store.api.v4.Units;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.requests.Answers;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.requests.Step;
import dev.tallowpay.store.rows.Rows;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;
import java.util.List;

/** Merchants' products and their units. Every change to what pricing copies of one is published. */
public record Shelves(Rows rows, PublishedChanges published, Step step) {
    private static final long MOST_UNITS = 1_000_000_000_000L;

    public static byte[] rowOf(byte[] merchant, String sku) {
        return StorageKeys.row(merchant, RowKind.PRODUCT, Span.of(sku));
    }

    /** The merchant is given by the key of any of its rows. */
    public static Offer offerOf(byte[] row, Product product) {
        return Offer.newBuilder()
                .setMerchant(Parties.idOf(row).text())
                .setSku(product.getSku())
                .setPrice(product.getPrice())
                .setHoldS(product.getHoldS())
                .setLimited(product.hasStock())
                .setSoldOut(product.hasStock() && product.getStock() == 0)
                .build();
    }

    /** Only reservations with later ids took their units from the stock as the merchant last set it. */
    public static long setAfter(ProductRecord record) {
        return Math.max(record.getCount(), record.getSetAfter());
    }

    /** It has no product if there is none. */
    public ProductRecord get(byte[] merchant, String sku) {
        return rows.get(ProductRecord.parser(), rowOf(merchant, sku));
    }

    /** A stock begins a new count, to which no unit returns that is reserved or held by now. Format 4 kept the count. */
    public Answer put(byte[] merchant, Product product) {
        ProductRecord.Builder record = ProductRecord.newBuilder().setProduct(product);
        if (product.hasStock()) {
            ProductRecord before = get(merchant, product.getSku());
            boolean anew =
                    before.getCount() == 0 || (step.format() >= KnownCommands.STOCK_FORMAT && before.getDoubt() == 0);
            record.setCount(anew ? nextId(merchant) : before.getCount());
            if (before.getDoubt() != 0) {
                // The merchant cannot see the lost sales either, so they will come off this figure too.
                record.setDoubt(before.getDoubt())
                        .setSetAfter(before.getSetAfter())
                        .setWrittenOff(before.getWrittenOff());
            } else if (lastId(merchant) != record.getCount()) {
                record.setSetAfter(lastId(merchant));
            }
        }
        return offer(merchant, record.build());
    }

    Answer reprice(byte[] merchant, ChangePrice change) {
        ProductRecord.Builder record = get(merchant, change.getSku()).toBuilder();
        if (!record.hasProduct()) {
            return Answers.unknownProduct(change.getSku());
        }
        record.getProductBuilder().setPrice(change.getPrice());
        if (change.hasHoldS()) {
            record.getProductBuilder().setHoldS(change.getHoldS());
        }
        return offer(merchant, record.build());
    }

    private Answer offer(byte[] merchant, ProductRecord record) {
        rows.put(rowOf(merchant, record.getProduct().getSku()), record.toByteArray());
        published.add(offerOf(merchant, record.getProduct()));
        return Answers.APPLIED;
    }

    Answer remove(byte[] merchant, String sku) {
        ProductRecord record = get(merchant, sku);
        if (!record.hasProduct()) {
            return Answers.unknownProduct(sku);
        }
        rows.delete(rowOf(merchant, sku));
        published.add(offerOf(merchant, Product.newBuilder().setSku(sku).build()));
        return Answers.applied(Applied.newBuilder().setRemoved(record.getProduct()));
    }

    Answer change(byte[] merchant, ChangeStock change) {
        ProductRecord record = get(merchant, change.getSku());
        if (!record.hasProduct()) {
            return Answers.unknownProduct(change.getSku());
        }
        if (!record.getProduct().hasStock()) {
            return Answers.declined(Decline.Reason.PRODUCT_UNLIMITED);
        }
        long after = record.getProduct().getStock() + change.getChange();
        if (after < 0 || (change.getChange() > 0 && after > MOST_UNITS)) {
            return Answers.declined(Decline.Reason.STOCK_OUT_OF_RANGE);
        }
        return Answers.applied(Applied.newBuilder().setStock(add(merchant, record, change.getChange())));
    }

    /** Units return only to the count that they came from. */
    void giveBack(byte[] merchant, List<Units> units) {
        for (Units some : units) {
            ProductRecord record = get(merchant, some.getSku());
            if (record.getCount() == some.getCount()) {
                add(merchant, record, some.getQuantity());
            }
        }
    }

    /** Returns the new stock. What would take it below zero is owed, and what a full shelf has no room for is dropped. */
    long add(byte[] merchant, ProductRecord record, long units) {
        long before = record.getProduct().getStock();
        long after = before - record.getOwed() + units;
        if (step.format() >= KnownCommands.FULL_SHELF_FORMAT) {
            after = Math.min(after, Math.max(before, MOST_UNITS));
        }
        Product product =
                record.getProduct().toBuilder().setStock(Math.max(0, after)).build();
        rows.put(
                rowOf(merchant, product.getSku()),
                record.toBuilder()
                        .setProduct(product)
                        .setOwed(Math.max(0, -after))
                        .build()
                        .toByteArray());
        if ((before == 0) != (product.getStock() == 0)) {
            published.add(offerOf(merchant, product));
        }
        return product.getStock();
    }

    /** It follows the time, so that a shard which has lost history gives out no id again. */
    long nextId(byte[] merchant) {
        long id = Math.max(lastId(merchant) + 1, step.timeMs() * StoreLimits.IDS_PER_MILLI);
        rows.put(
                StorageKeys.row(merchant, RowKind.MERCHANT),
                MerchantRecord.newBuilder().setLastId(id).build().toByteArray());
        return id;
    }

    private long lastId(byte[] merchant) {
        return rows.get(MerchantRecord.parser(), StorageKeys.row(merchant, RowKind.MERCHANT))
                .getLastId();
    }
}

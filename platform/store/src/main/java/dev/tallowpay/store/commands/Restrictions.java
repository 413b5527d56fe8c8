package dev.tallowpay.store.commands;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Bar;
import dev.tallowpay.store.api.v4.MerchantRecord;
import dev.tallowpay.store.api.v4.Product;
import dev.tallowpay.store.api.v4.ProductRecord;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.moves.Holdings;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.requests.Step;
import dev.tallowpay.store.rows.Rows;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The changes to products that a checkout from an old copy would escape: a first stock, another hold, and a removal. Each has a
 * row until all shards have its {@linkplain Bars bar}, and meanwhile the answer to every edit of that product says so.
 */
public record Restrictions(Rows rows, Shelves shelves, Holdings holdings, Step step) {
    private static final Span ROW = Span.of("b");

    static byte[] rowOf(byte[] merchant, String sku) {
        return StorageKeys.row(merchant, RowKind.MERCHANT, Span.join(ROW, Span.of(sku)));
    }

    /** Takes note of what deciding the write does to its product, if it has one. */
    Answer watch(byte[] merchant, Write write, Supplier<Answer> decide) {
        String sku = skuOf(write);
        if (sku == null || step.format() < KnownCommands.BARS_FORMAT) {
            return decide.get();
        }
        ProductRecord before = shelves.get(merchant, sku);
        Answer answer = decide.get();
        if (before.hasProduct() && restricts(before.getProduct(), shelves.get(merchant, sku))) {
            // A read at this very time may have come before the change.
            MerchantRecord.Builder unbarred = MerchantRecord.newBuilder().setUnbarredMs(step.timeMs() + 1);
            rows.put(rowOf(merchant, sku), unbarred.build().toByteArray());
        }
        return addTo(answer, write);
    }

    /** Also for a replay, whose first answer may never have been given. */
    public Answer addTo(Answer answer, Write write) {
        String sku = skuOf(write);
        return sku == null || !answer.getDecision().hasApplied()
                ? answer
                : answer.toBuilder()
                        .setUnbarredMs(unbarredMs(Parties.keyOf(write.getOwner()), sku))
                        .build();
    }

    /** All shards have these bars. */
    void forget(Bar bar) {
        for (Bar.Item item : bar.getItemsList()) {
            byte[] merchant = Parties.keyOf(Names.merchant(item.getMerchant()));
            if (holdings.isOpen(merchant) && unbarredMs(merchant, item.getSku()) == item.getBeforeMs()) {
                rows.delete(rowOf(merchant, item.getSku()));
            }
        }
    }

    private long unbarredMs(byte[] merchant, String sku) {
        return rows.get(MerchantRecord.parser(), rowOf(merchant, sku)).getUnbarredMs();
    }

    /** Another stock in place of one needs no bar, since the merchant's shard reserves the units. */
    private static boolean restricts(Product before, ProductRecord after) {
        return !after.hasProduct()
                || after.getProduct().getHoldS() != before.getHoldS()
                || (after.getProduct().hasStock() && !before.hasStock());
    }

    private static @Nullable String skuOf(Write write) {
        return switch (write.getKindCase()) {
            case PUT_PRODUCT -> write.getPutProduct().getSku();
            case CHANGE_PRICE -> write.getChangePrice().getSku();
            case CHANGE_STOCK -> write.getChangeStock().getSku();
            case REMOVE_PRODUCT -> write.getRemoveProduct();
            default -> null;
        };
    }
}

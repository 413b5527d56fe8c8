package dev.tallowpay.store.commands;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Bar;
import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.api.v4.OrderLine;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.history.index.IndexHashes;
import dev.tallowpay.store.requests.FlatCheckout;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.table.StorageKeys;
import dev.tallowpay.store.table.Table;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stops checkouts that were priced before one of their products was {@linkplain Restrictions restricted}, on any shard.
 *
 * <p>Products share a fixed number of cells, and a cell keeps the latest of their times. So nothing is ever forgotten, and no
 * clock has to say when it may be. A checkout that is stopped for another product's sake is only priced again.
 */
final class Bars {
    private static final int CELL_BITS = 14;

    private final Table table;
    private final GroupRecord.Builder group;
    private final long[] cells = new long[1 << CELL_BITS];

    Bars(Table table, GroupRecord.Builder group) {
        this.table = table;
        this.group = group;
        if (group.getBarSeed() != 0) {
            table.scan(StorageKeys.BARS, StorageKeys.BARS, (key, time) -> {
                cells[(int) StorageKeys.lastPositionOf(key)] =
                        ByteBuffer.wrap(time).getLong();
                return true;
            });
        }
    }

    void raise(Bar bar) {
        if (group.getBarSeed() == 0) {
            group.setBarSeed(bar.getSeed() | 1);
        }
        for (Bar.Item item : bar.getItemsList()) {
            int cell = cellOf(Parties.keyOf(Names.merchant(item.getMerchant())), Span.of(item.getSku()));
            if (item.getBeforeMs() > cells[cell]) {
                cells[cell] = item.getBeforeMs();
                table.put(
                        StorageKeys.chunk(StorageKeys.BARS, cell),
                        ByteBuffer.allocate(Long.BYTES).putLong(cells[cell]).array());
            }
            group.setLatestBarMs(Math.max(latestMs(), item.getBeforeMs()));
        }
    }

    /** For slots that come from a shard which may have bars that this one lacks. */
    void raiseAll(long beforeMs) {
        group.setAllBarredMs(Math.max(group.getAllBarredMs(), beforeMs));
        group.setLatestBarMs(Math.max(latestMs(), beforeMs));
    }

    long latestMs() {
        return group.getLatestBarMs();
    }

    boolean stop(FlatCheckout checkout) {
        return checkout.reservation() == 0
                && mayStop(checkout.afterMs())
                && checkout.anySku(sku -> stop(checkout.merchant(), sku, checkout.afterMs()));
    }

    /** Null if these lines may be sold. */
    @Nullable
    Rejection objectionTo(String merchant, List<OrderLine> lines, long pricedMs) {
        if (!mayStop(pricedMs)) {
            return null;
        }
        byte[] owner = Parties.keyOf(Names.merchant(merchant));
        return lines.stream()
                .filter(line -> stop(owner, Span.of(line.getSku()), pricedMs))
                .findFirst()
                .map(line -> Rejection.newBuilder()
                        .setReason(Rejection.Reason.PRICES_UNAVAILABLE)
                        .setSku(line.getSku())
                        .build())
                .orElse(null);
    }

    /** A checkout without a time was priced by a read that began after it did. */
    private boolean mayStop(long pricedMs) {
        return pricedMs != 0 && pricedMs < latestMs();
    }

    private boolean stop(byte[] merchant, Span sku, long pricedMs) {
        return pricedMs < Math.max(group.getAllBarredMs(), cells[cellOf(merchant, sku)]);
    }

    /** The seed keeps a merchant from choosing names that share the cell of another's product. */
    private int cellOf(byte[] merchant, Span sku) {
        long seed = group.getBarSeed();
        long hash = IndexHashes.key(seed, IndexHashes.owner(seed, Span.of(merchant)), sku);
        return (int) (hash >>> (Long.SIZE - CELL_BITS));
    }
}

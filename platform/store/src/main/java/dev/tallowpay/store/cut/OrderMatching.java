package dev.tallowpay.store.cut;

import dev.tallowpay.store.api.SaleLines;
import dev.tallowpay.store.api.SaleLines.Sale;
import dev.tallowpay.store.api.v4.OrderEntry;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Puts the {@link OrderLists} of all shards together. */
public final class OrderMatching {
    /** Their entries take about 30 MB of heap. */
    private static final int ORDERS_AT_ONCE = 10_000;

    public interface Repairs {
        void make(List<OrderRepair> some) throws IOException;
    }

    private final Set<Sale> orders = new HashSet<>();
    private final BitSet seconds = new BitSet();

    /** Each pass holds its share of the lines in memory. */
    public OrderMatching(SaleLines.Lists lines, long passes) throws IOException {
        SaleLines.match(lines, passes, (sale, _) -> {
            if (OrderLists.isASecond(sale)) {
                seconds.set((int) sale.reservation());
            } else {
                orders.add(sale);
            }
        });
    }

    /** Those that the second search must list. */
    public BitSet seconds() {
        return seconds;
    }

    public boolean hasOrders() {
        return !orders.isEmpty();
    }

    /** Takes a file with the entries of all shards. */
    public void repair(Path entries, Repairs repairs) throws IOException {
        int shares = Math.ceilDiv(orders.size(), ORDERS_AT_ONCE);
        for (int share = 0; share < shares; share++) {
            Map<Sale, List<OrderEntry>> found = new LinkedHashMap<>();
            try (InputStream in = new BufferedInputStream(Files.newInputStream(entries))) {
                for (OrderEntry next = OrderEntry.parseDelimitedFrom(in);
                        next != null;
                        next = OrderEntry.parseDelimitedFrom(in)) {
                    Sale order = SaleLines.orderOf(next);
                    if (Math.floorMod(order.product(), shares) == share && orders.contains(order)) {
                        found.computeIfAbsent(order, _ -> new ArrayList<>()).add(next);
                    }
                }
            }
            repairs.make(found.values().stream().map(OrderRepair::new).toList());
        }
    }
}

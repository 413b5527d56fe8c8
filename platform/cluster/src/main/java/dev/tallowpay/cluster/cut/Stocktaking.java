package dev.tallowpay.cluster.cut;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.store.api.SaleLines;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.v4.Recount;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Puts the limited products that a loss has left in doubt on sale again, less the units that shoppers have paid for and whose
 * sales their merchants lack. It may be interrupted and repeated. See journal/recounting-stock.md.
 */
record Stocktaking(Cluster cluster, Consumer<String> report) {
    private static final Duration REST = Duration.ofSeconds(1);
    private static final int VAIN_ROUNDS = 10;

    /** The first of the products that one group had in doubt at a time. */
    private record Doubts(long timeMs, int group, Recount products) {}

    boolean isDue() throws IOException {
        return doubts().isPresent();
    }

    void run() throws IOException {
        Recount last = Recount.getDefaultInstance();
        int vain = 0;
        for (Optional<Doubts> next = doubts(); next.isPresent(); next = doubts()) {
            vain = next.get().products().equals(last) ? vain + 1 : 0;
            if (vain == VAIN_ROUNDS) {
                throw new IOException("sales of limited products are still on their way, for which they need a ledger");
            }
            LockSupport.parkNanos(vain == 0 ? 0 : REST.toNanos());
            recount(next.get());
            last = next.get().products();
        }
    }

    private Optional<Doubts> doubts() throws IOException {
        return Cuts.with(cluster, Set.of(), cut -> {
            for (int group : cut.groups()) {
                Recount products = Recount.parseFrom(cut.question(group, "in-doubt"));
                if (products.getItemsCount() > 0) {
                    return Optional.of(new Doubts(cut.timeMs(), group, products));
                }
            }
            return Optional.empty();
        });
    }

    /** Changes no stock while a sale of these products is on its way. */
    private void recount(Doubts doubts) throws IOException {
        Groups groups = new Groups(cluster);
        String lastId = Long.toString((doubts.timeMs() + 1) * StoreLimits.IDS_PER_MILLI - 1);
        Shards.each(groups.numbers(), group -> groups.write(group, "fence-all", lastId));
        Optional<Recount> counted = Cuts.with(cluster, Set.of(), cut -> count(cut, doubts.products()));
        if (counted.isPresent()) {
            new Groups(cluster).write(doubts.group(), "recount", hex(counted.get()));
            counted.get().getItemsList().stream()
                    .filter(item -> item.getUnmatched() > 0)
                    .forEach(this::tell);
        }
    }

    private static Optional<Recount> count(Cut cut, Recount products) throws IOException {
        SaleLists lists = SaleLists.of(cut, "count", hex(products));
        if (lists.anyInTransit()) {
            return Optional.empty();
        }
        long[] unmatched = SaleLines.unmatched(products.getItemsCount(), lists, lists.passes());
        Recount.Builder counted = products.toBuilder();
        for (int i = 0; i < unmatched.length; i++) {
            counted.getItemsBuilder(i).setUnmatched(unmatched[i]);
        }
        return Optional.of(counted.build());
    }

    private void tell(Recount.Item item) {
        report.accept("Merchant %s has lost the sales of %s units of %s. They are paid for, and are off its stock."
                .formatted(item.getMerchant(), item.getUnmatched(), item.getSku()));
    }

    private static String hex(Recount products) {
        return HexFormat.of().formatHex(products.toByteArray());
    }
}

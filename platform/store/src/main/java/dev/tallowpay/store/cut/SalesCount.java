package dev.tallowpay.store.cut;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.SaleLines;
import dev.tallowpay.store.api.SaleLines.Sale;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.cut.Sales;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OrderLine;
import dev.tallowpay.store.api.v4.Recount;
import dev.tallowpay.store.commands.Shelves;
import dev.tallowpay.store.history.SavedBlocks;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.state.SavedState;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;

/** One shard's part of a recount: what its shoppers have paid for and kept, and what its merchants were paid for. */
public final class SalesCount {
    /** The list must fit one command, with its counts added. */
    private static final int LIST_BYTES = StoreLimits.REQUEST_BYTES / 2;

    /** A burst takes ids ahead of the time, by a millisecond for each 1,024. */
    private static final long ID_LEAD_MILLIS = 60_000;

    /** They take a fourteenth of the heap. */
    private static final long UNDONE_AT_ONCE = Runtime.getRuntime().maxMemory() / 1024;

    private static final String SHOPPER = Names.subject(Names.shopper(""));

    private record Name(String merchant, String sku) {}

    private final Recount products;
    private final Map<Name, Integer> places = new HashMap<>();
    private final Set<String> merchants = new HashSet<>();
    private final Batches<Sale> undone =
            new Batches<>(Comparator.comparingLong(Sale::reservation).thenComparingInt(Sale::product), UNDONE_AT_ONCE);
    private final OutputStream lines;
    private long bytes;

    private SalesCount(Recount products, OutputStream lines) {
        this.products = products;
        this.lines = lines;
        for (int i = 0; i < products.getItemsCount(); i++) {
            Recount.Item item = products.getItems(i);
            places.put(new Name(Names.subject(Names.merchant(item.getMerchant())), item.getSku()), i);
            merchants.add(item.getMerchant());
        }
    }

    /** The first of the products that are in doubt. */
    public static Recount inDoubt(SavedState state) {
        Recount.Builder list = Recount.newBuilder();
        int[] bytes = {0};
        state.products((row, record) -> {
            if (record.getDoubt() != 0 && bytes[0] < LIST_BYTES) {
                Recount.Item item = Recount.Item.newBuilder()
                        .setMerchant(Parties.idOf(row).text())
                        .setSku(record.getProduct().getSku())
                        .setDoubt(record.getDoubt())
                        .setSetAfter(Shelves.setAfter(record))
                        .build();
                list.addItems(item);
                bytes[0] += item.getSerializedSize();
            }
            return bytes[0] < LIST_BYTES;
        });
        return list.build();
    }

    /** Writes the {@link SaleLines}. Gives up if its thread is interrupted. */
    public static Sales of(
            Recount products,
            SavedState state,
            List<ByteString> recollections,
            SavedBlocks.Segments segments,
            OutputStream lines)
            throws IOException {
        SalesCount settled = new SalesCount(products, lines);
        long firstId = products.getItemsList().stream()
                .mapToLong(Recount.Item::getSetAfter)
                .min()
                .orElse(Long.MAX_VALUE);
        // A payment is never dated before its reservation.
        long sinceMs = firstId / StoreLimits.IDS_PER_MILLI - ID_LEAD_MILLIS;
        state.entriesSince(sinceMs, recollections, segments, settled::add);
        // An end has neither lines nor a reservation, so its order's payment must be read again.
        for (Set<Sale> batch = settled.undone.take(); !batch.isEmpty(); batch = settled.undone.take()) {
            Set<Sale> orders = batch;
            state.entriesSince(sinceMs, recollections, segments, (owner, entry) -> settled.undo(orders, owner, entry));
        }
        SalesCount underWay = new SalesCount(products, OutputStream.nullOutputStream());
        state.entriesInTransit(recollections, underWay::add);
        return Sales.newBuilder()
                .setFinished(true)
                .setListBytes(settled.bytes)
                .setInTransit(underWay.bytes > 0)
                .build();
    }

    private void add(String owner, Entry entry) {
        look(owner, entry);
        if (tookUnits(entry)) {
            boolean paid = entry.getCounterparty().hasMerchant();
            write(paid ? Names.subject(entry.getCounterparty()) : owner, entry, paid ? 1 : -1);
        }
    }

    /** If the merchant has the order too, its lines add up to less than zero, and its own hold returns the units. */
    private void undo(Set<Sale> orders, String owner, Entry entry) {
        look(owner, entry);
        if (tookUnits(entry) && isOfAShopper(owner, entry) && orders.contains(orderOf(owner, entry))) {
            write(Names.subject(entry.getCounterparty()), entry, -1);
        }
    }

    private void look(String owner, Entry entry) {
        if (Thread.currentThread().isInterrupted()) {
            throw new CancellationException("nobody waits for the count");
        }
        if ((entry.getKind() == Entry.Kind.VOID || entry.getKind() == Entry.Kind.EXPIRY)
                && isOfAShopper(owner, entry)) {
            undone.offer(orderOf(owner, entry));
        }
    }

    private static boolean tookUnits(Entry entry) {
        return entry.getKind() == Entry.Kind.ORDER && entry.getReservation() != 0;
    }

    private boolean isOfAShopper(String owner, Entry entry) {
        return owner.startsWith(SHOPPER)
                && merchants.contains(entry.getCounterparty().getMerchant());
    }

    private static Sale orderOf(String shopper, Entry entry) {
        return Sale.ofOrder(
                entry.getCounterparty(),
                Names.shopper(shopper.substring(SHOPPER.length())),
                OrderLists.serialOf(entry));
    }

    private void write(String merchant, Entry order, int sign) {
        for (OrderLine line : order.getLinesList()) {
            Integer place = places.get(new Name(merchant, line.getSku()));
            if (place != null
                    && order.getReservation() > products.getItems(place).getSetAfter()) {
                write(SaleLines.line(place, order.getReservation(), sign * line.getQuantity()));
            }
        }
    }

    private void write(byte[] line) {
        try {
            lines.write(line);
            bytes += line.length;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

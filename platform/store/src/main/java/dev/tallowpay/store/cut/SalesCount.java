package dev.tallowpay.store.cut;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.SaleLines;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;

/** One shard's part of a recount: what its shoppers have paid for, and what its merchants were paid for. */
public final class SalesCount {
    /** The list must fit one command, with its counts added. */
    private static final int LIST_BYTES = StoreLimits.REQUEST_BYTES / 2;

    /** A burst takes ids ahead of the time, by a millisecond for each 1,024. */
    private static final long ID_LEAD_MILLIS = 60_000;

    private record Name(String merchant, String sku) {}

    private final Recount products;
    private final Map<Name, Integer> places = new HashMap<>();
    private final OutputStream lines;
    private long bytes;

    private SalesCount(Recount products, OutputStream lines) {
        this.products = products;
        this.lines = lines;
        for (int i = 0; i < products.getItemsCount(); i++) {
            Recount.Item item = products.getItems(i);
            places.put(new Name(Names.subject(Names.merchant(item.getMerchant())), item.getSku()), i);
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
        state.entriesSince(firstId / StoreLimits.IDS_PER_MILLI - ID_LEAD_MILLIS, recollections, segments, settled::add);
        SalesCount underWay = new SalesCount(products, OutputStream.nullOutputStream());
        state.entriesInTransit(recollections, underWay::add);
        return Sales.newBuilder()
                .setFinished(true)
                .setListBytes(settled.bytes)
                .setInTransit(underWay.bytes > 0)
                .build();
    }

    private void add(String owner, Entry entry) {
        if (Thread.currentThread().isInterrupted()) {
            throw new CancellationException("nobody waits for the count");
        }
        if (entry.getKind() != Entry.Kind.ORDER || entry.getReservation() == 0) {
            return;
        }
        boolean paid = entry.getCounterparty().hasMerchant();
        String merchant = paid ? Names.subject(entry.getCounterparty()) : owner;
        for (OrderLine line : entry.getLinesList()) {
            Integer place = places.get(new Name(merchant, line.getSku()));
            if (place != null
                    && entry.getReservation() > products.getItems(place).getSetAfter()) {
                write(SaleLines.line(place, entry.getReservation(), paid ? line.getQuantity() : -line.getQuantity()));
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

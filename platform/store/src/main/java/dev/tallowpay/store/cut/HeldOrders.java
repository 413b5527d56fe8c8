package dev.tallowpay.store.cut;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.SaleLines;
import dev.tallowpay.store.api.cut.Sales;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.RestoreHold;
import dev.tallowpay.store.history.SavedBlocks;
import dev.tallowpay.store.state.SavedState;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;

/**
 * One shard's part of the search for held orders that nothing would ever end. A payment counts for its order. The merchant's
 * entry counts against it, and so does an end that the shopper is told of, whether they have arrived or not.
 */
public final class HeldOrders {
    private static final Set<Entry.Kind> ENDS = Set.of(Entry.Kind.CAPTURE, Entry.Kind.VOID, Entry.Kind.EXPIRY);

    private final OutputStream lines;
    private final OutputStream payments;

    private HeldOrders(OutputStream lines, OutputStream payments) {
        this.lines = lines;
        this.payments = payments;
    }

    /** Writes both files of {@link SaleLines} into the folder. Gives up if its thread is interrupted. */
    public static Sales list(
            SavedState state, List<ByteString> recollections, SavedBlocks.Segments segments, Path folder)
            throws IOException {
        Path linesFile = folder.resolve(SaleLines.FILE);
        Path paymentsFile = folder.resolve(SaleLines.HELD_FILE);
        try (OutputStream lines = new BufferedOutputStream(Files.newOutputStream(linesFile));
                OutputStream payments = new BufferedOutputStream(Files.newOutputStream(paymentsFile))) {
            HeldOrders orders = new HeldOrders(lines, payments);
            state.entriesSince(0, recollections, segments, orders::add);
            state.entriesInTransit(recollections, orders::add);
        }
        return Sales.newBuilder()
                .setFinished(true)
                .setListBytes(Files.size(linesFile))
                .setHeldBytes(Files.size(paymentsFile))
                .build();
    }

    private void add(String owner, Entry entry) {
        if (Thread.currentThread().isInterrupted()) {
            throw new CancellationException("nobody waits for the list");
        }
        boolean ofShopper = entry.getCounterparty().hasMerchant();
        boolean sale = entry.getKind() == Entry.Kind.ORDER && entry.getHoldS() > 0;
        if (!sale && !(ofShopper && ENDS.contains(entry.getKind()))) {
            return;
        }
        String id = owner.substring(owner.indexOf(':') + 1);
        String merchant = ofShopper ? entry.getCounterparty().getMerchant() : id;
        String shopper = ofShopper ? id : entry.getCounterparty().getShopper();
        SaleLines.Sale order = SaleLines.Sale.ofOrder(merchant, shopper, serialOf(entry));
        try {
            lines.write(SaleLines.line(order.product(), order.reservation(), sale && ofShopper ? 1 : -1));
            if (sale && ofShopper) {
                RestoreHold.newBuilder()
                        .setMerchant(merchant)
                        .setSale(otherSideOf(shopper, entry))
                        .build()
                        .writeDelimitedTo(payments);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Entry.Builder otherSideOf(String shopper, Entry payment) {
        return payment.toBuilder()
                .clearKey()
                .clearChange()
                .setHeldChange(-payment.getChange())
                .setCounterparty(Names.shopper(shopper))
                .setSerial(serialOf(payment));
    }

    private static ByteString serialOf(Entry entry) {
        return entry.getSerial().isEmpty() ? Names.serial(entry.getKey().getText()) : entry.getSerial();
    }
}

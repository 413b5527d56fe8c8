package dev.tallowpay.store.cut;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.OrderTerms;
import dev.tallowpay.store.api.SaleLines;
import dev.tallowpay.store.api.SaleLines.Sale;
import dev.tallowpay.store.api.cut.Sales;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Party;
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
import java.util.concurrent.CancellationException;

/**
 * One shard's part of the search for held orders that nothing would ever end. A payment counts for its order. The merchant's
 * entry counts against it, and so does an end that the shopper is told of, whether they have arrived or not. In a second count, for ends
 * that the shopper lacks, the merchant's end counts for the order too.
 */
public final class HeldOrders {
    private static final String FUNDER = Names.subject(Names.operator(""));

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
        boolean sale = OrderTerms.opensHold(entry);
        if ((!sale && !SaleLines.endsHold(entry)) || owner.startsWith(FUNDER)) {
            return;
        }
        boolean ofShopper = entry.getCounterparty().hasMerchant();
        String id = owner.substring(owner.indexOf(':') + 1);
        Party merchant = ofShopper ? entry.getCounterparty() : Names.merchant(id);
        Party shopper = ofShopper ? Names.shopper(id) : entry.getCounterparty();
        boolean sent = sale == ofShopper;
        try {
            if (sale || ofShopper) {
                count(Sale.ofOrder(merchant, shopper, serialOf(entry)), sent);
            }
            count(Sale.ofOrder(shopper, merchant, serialOf(entry)), sent);
            if (sent) {
                otherSideOf(sale ? shopper : merchant, entry).writeDelimitedTo(payments);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void count(Sale order, boolean sent) throws IOException {
        lines.write(SaleLines.line(order.product(), order.reservation(), sent ? 1 : -1));
    }

    private static RestoreHold otherSideOf(Party sender, Entry sent) {
        boolean funded = !sent.getStatus().getFunder().isEmpty();
        long amount = funded ? 0 : -sent.getChange() - sent.getHeldChange() - sent.getFeeChange();
        Entry.Builder other = sent.toBuilder()
                .clearKey()
                .clearChange()
                .clearHeldChange()
                .clearFeeChange()
                .setCounterparty(sender)
                .setSerial(serialOf(sent));
        RestoreHold.Builder hold = RestoreHold.newBuilder();
        return sender.hasShopper()
                ? hold.setMerchant(sent.getCounterparty().getMerchant())
                        .setEntry(other.setHeldChange(amount))
                        .build()
                : hold.setShopper(sent.getCounterparty().getShopper())
                        .setEntry(other.setChange(amount))
                        .build();
    }

    static ByteString serialOf(Entry entry) {
        return entry.getSerial().isEmpty() ? Names.serial(entry.getKey().getText()) : entry.getSerial();
    }
}

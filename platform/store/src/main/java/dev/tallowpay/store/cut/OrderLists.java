package dev.tallowpay.store.cut;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.OrderTerms;
import dev.tallowpay.store.api.SaleLines;
import dev.tallowpay.store.api.SaleLines.Sale;
import dev.tallowpay.store.api.cut.Sales;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.EntryOrBuilder;
import dev.tallowpay.store.api.v4.OrderEntry;
import dev.tallowpay.store.history.SavedBlocks;
import dev.tallowpay.store.state.SavedState;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;

/**
 * One shard's part of the search for orders on which their parties disagree. Each step counts against its order on the merchant's
 * side, and for it on every other, whether it has arrived there or not. So the lines of a whole order add up to zero.
 *
 * <p>Orders that are paid at once are too many to list. They count only for their second, and a second search lists those of the
 * seconds that do not add up.
 */
public final class OrderLists {
    /** Later seconds use the same numbers again. */
    public static final int SECONDS = 1 << 16;

    private final BitSet wantedSeconds;
    private final int[] seconds = new int[SECONDS];
    private final OutputStream lines;
    private final OutputStream entries;

    private OrderLists(BitSet wantedSeconds, OutputStream lines, OutputStream entries) {
        this.wantedSeconds = wantedSeconds;
        this.lines = lines;
        this.entries = entries;
    }

    /**
     * Writes both files of {@link SaleLines} into the folder. Gives up if its thread is interrupted.
     *
     * @param wantedSeconds empty for the first search, which lists the held orders and all refunds
     */
    public static Sales list(
            BitSet wantedSeconds,
            SavedState state,
            List<ByteString> recollections,
            SavedBlocks.Segments segments,
            Path folder)
            throws IOException {
        Path linesFile = folder.resolve(SaleLines.FILE);
        Path entriesFile = folder.resolve(SaleLines.ENTRIES_FILE);
        try (OutputStream lines = new BufferedOutputStream(Files.newOutputStream(linesFile));
                OutputStream entries = new BufferedOutputStream(Files.newOutputStream(entriesFile))) {
            OrderLists orders = new OrderLists(wantedSeconds, lines, entries);
            state.entriesSince(0, recollections, segments, orders::add);
            state.entriesInTransit(recollections, orders::add);
            orders.writeSeconds();
        }
        return Sales.newBuilder()
                .setFinished(true)
                .setListBytes(Files.size(linesFile))
                .setHeldBytes(Files.size(entriesFile))
                .build();
    }

    /** Whether it names a second, and no order. An order's digest has one chance in 2^80 to look like that. */
    static boolean isASecond(Sale sale) {
        return sale.product() == 0 && sale.reservation() >= 0 && sale.reservation() < SECONDS;
    }

    private void add(String owner, Entry entry) {
        if (Thread.currentThread().isInterrupted()) {
            throw new CancellationException("nobody waits for the list");
        }
        boolean paidAtOnce = entry.getKind() == Entry.Kind.ORDER && !OrderTerms.opensHold(entry);
        if (!paidAtOnce
                && !(wantedSeconds.isEmpty()
                        && (entry.getKind() == Entry.Kind.ORDER
                                || entry.getStatus().getVersion() > 0))) {
            return;
        }
        int second = Math.floorMod(TimeUnit.MILLISECONDS.toSeconds(entry.getTimeMs()), SECONDS);
        if (paidAtOnce && wantedSeconds.isEmpty()) {
            // Two losses in one second, on opposite sides, must not cancel out.
            int weight = Arrays.hashCode(serialOf(entry).toByteArray()) | 1;
            seconds[second] += entry.getCounterparty().hasMerchant() ? weight : -weight;
        } else if (!paidAtOnce) {
            write(owner, entry.toBuilder());
        } else if (wantedSeconds.get(second)) {
            write(owner, entry.toBuilder().clearLines().clearReference());
        }
    }

    private void write(String owner, Entry.Builder entry) {
        entry.setSerial(serialOf(entry));
        if (entry.hasKey() && entry.hasStatus()) {
            entry.getStatusBuilder().setKey(entry.getKey());
        }
        OrderEntry listed = OrderEntry.newBuilder()
                .setOwner(Names.party(owner))
                .setEntry(entry.clearKey().clearTransitMs())
                .build();
        Sale order = SaleLines.orderOf(listed);
        try {
            lines.write(SaleLines.line(order.product(), order.reservation(), weightOf(listed)));
            listed.writeDelimitedTo(entries);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A step that a party lacks, or has another in place of, leaves a sum that is all but surely not zero. */
    private static int weightOf(OrderEntry listed) {
        Entry entry = listed.getEntry();
        long step = 31 * (31 * entry.getTimeMs() + entry.getStatus().getVersion()) + entry.getKindValue();
        SplittableRandom weights = new SplittableRandom(step);
        int ofShopper = weights.nextInt() | 1;
        int ofFunder = weights.nextInt() | 1;
        if (!listed.getOwner().hasMerchant()) {
            return listed.getOwner().hasShopper() ? ofShopper : ofFunder;
        }
        boolean hasFunder = !entry.getStatus().getFunder().isEmpty() && OrderRepair.sentBy(entry) != 0;
        return -ofShopper - (hasFunder ? ofFunder : 0);
    }

    private void writeSeconds() throws IOException {
        for (int second = 0; second < SECONDS; second++) {
            if (seconds[second] != 0) {
                lines.write(SaleLines.line(0, second, seconds[second]));
            }
        }
    }

    static ByteString serialOf(EntryOrBuilder entry) {
        return entry.getSerial().isEmpty() ? Names.serial(entry.getKey().getText()) : entry.getSerial();
    }
}

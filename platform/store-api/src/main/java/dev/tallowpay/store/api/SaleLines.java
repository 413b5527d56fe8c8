package dev.tallowpay.store.api;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OrderEntry;
import dev.tallowpay.store.api.v4.OrderStatus;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.RestoreHold;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/** The lines of sales that each shard lists for a recount, and their matching. A payment's units are positive, and a credit's negative. */
public final class SaleLines {
    /** In a cut's checkpoint. */
    public static final String FILE = "sales";

    private static final int LINE_BYTES = 16;

    /** The lists of all shards. They may be read more than once. */
    public interface Lists {
        /** Each chunk has whole lines. */
        void read(Consumer<ByteBuffer> chunks) throws IOException;
    }

    /** Beside the lines of orders: an {@link OrderEntry} for each, after its length. */
    public static final String ENTRIES_FILE = "entries";

    public record Sale(int product, long reservation) {
        /** An order may have neither, so a digest of its names stands for both. */
        public static Sale ofOrder(Party merchant, Party shopper, ByteString serial) {
            String names = Names.subject(merchant)
                    + '\0'
                    + Names.subject(shopper)
                    + '\0'
                    + HexFormat.of().formatHex(serial.toByteArray());
            ByteBuffer digest = Names.serial(Names.text(names)).asReadOnlyByteBuffer();
            return new Sale(digest.getInt(), digest.getLong());
        }
    }

    private SaleLines() {}

    public static Party partyOf(RestoreHold hold) {
        return hold.hasShopper() ? Names.shopper(hold.getShopper()) : Names.merchant(hold.getMerchant());
    }

    public static Sale orderOf(OrderEntry side) {
        return Sale.ofOrder(merchantOf(side), shopperOf(side), side.getEntry().getSerial());
    }

    public static Party merchantOf(OrderEntry side) {
        return switch (side.getOwner().getRoleCase()) {
            case MERCHANT -> side.getOwner();
            case SHOPPER -> side.getEntry().getCounterparty();
            default -> Names.merchant(side.getEntry().getStatus().getMerchant());
        };
    }

    public static Party shopperOf(OrderEntry side) {
        return side.getOwner().hasShopper() ? side.getOwner() : side.getEntry().getCounterparty();
    }

    public static boolean endsHold(Entry entry) {
        return switch (entry.getKind()) {
            case CAPTURE, VOID, EXPIRY -> true;
            case FUNDING -> entry.getStatus().getState() == OrderStatus.State.PAID;
            default -> false;
        };
    }

    public static byte[] line(int product, long reservation, int units) {
        return ByteBuffer.allocate(LINE_BYTES)
                .putInt(product)
                .putLong(reservation)
                .putInt(units)
                .array();
    }

    /**
     * For each product, the units of the payments that have no credit. A credit whose payment is lost makes up for none of them.
     *
     * @param passes each holds its share of the sales in memory
     */
    public static long[] unmatched(int products, Lists lists, long passes) throws IOException {
        long[] unmatched = new long[products];
        match(lists, passes, (sale, units) -> unmatched[sale.product()] += Math.max(0, units));
        return unmatched;
    }

    /** Visits each sale whose lines do not add up to zero, with that sum. */
    public static void match(Lists lists, long passes, ObjIntConsumer<Sale> unmatched) throws IOException {
        for (long pass = 0; pass < passes; pass++) {
            long share = pass;
            Map<Sale, Integer> open = new HashMap<>();
            lists.read(chunk -> {
                while (chunk.hasRemaining()) {
                    Sale sale = new Sale(chunk.getInt(), chunk.getLong());
                    int units = chunk.getInt();
                    if (new SplittableRandom(sale.reservation()).nextLong(passes) == share) {
                        open.merge(sale, units, Integer::sum);
                    }
                }
            });
            open.values().removeIf(units -> units == 0);
            open.forEach(unmatched::accept);
        }
    }
}

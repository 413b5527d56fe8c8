package dev.tallowpay.store.requests;

import dev.tallowpay.rpc.Messenger;
import dev.tallowpay.rpc.wire.Puts;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Party;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * The sales among a parcel's notices, as {@linkplain ColumnWriter columns}. A log has them so from format 9.
 *
 * <pre>
 *            text                                  noise
 * all                                              count entries'-bytes
 * unpacked   0
 * run        1                                     epoch time_ms
 * sale       2 merchant shopper details            checksum:4 serial:12 details
 * other sale 3 merchant shopper details            checksum:4 serial:12 details held_change
 * </pre>
 *
 * A run holds for the sales that follow it. An unpacked one stands for the next of the parcel's sends. The
 * {@linkplain Chunks details} have the change. Those of a plain sale are only lines and a reference.
 */
final class PackedSales {
    private static final int UNPACKED = 0;
    private static final int RUN = 1;
    private static final int PLAIN_SALE = 2;
    private static final int OTHER_SALE = 3;

    private static final int USUAL_COLUMN_BYTES = 48;

    private PackedSales() {}

    /** @param unpacked is told the place of each notice that is no sale */
    static ColumnWriter write(List<FlatNotice> notices, int[] checksums, IntConsumer unpacked) {
        ColumnWriter out = new ColumnWriter(notices.size() * USUAL_COLUMN_BYTES);
        int entriesBytes = 0;
        for (FlatNotice notice : notices) {
            FlatEntry entry = notice.entry();
            entriesBytes += entry == null ? 0 : entry.bytes().length();
        }
        out.noise.number(notices.size());
        out.noise.number(entriesBytes);
        long epoch = 0;
        long timeMs = 0;
        for (int i = 0; i < notices.size(); i++) {
            FlatNotice notice = notices.get(i);
            FlatEntry sale = notice.entry();
            if (sale == null || !isSale(notice, sale)) {
                out.text.number(UNPACKED);
                unpacked.accept(i);
                continue;
            }
            if (notice.epoch() != epoch || sale.timeMs() != timeMs) {
                epoch = notice.epoch();
                timeMs = sale.timeMs();
                out.text.number(RUN);
                out.noise.number(epoch);
                out.noise.number(timeMs);
            }
            writeSale(out, notice.to(), sale, checksums[i]);
        }
        return out;
    }

    private static boolean isSale(FlatNotice notice, FlatEntry entry) {
        Span buyer = entry.counterparty();
        return notice.to().role() == Party.MERCHANT_FIELD_NUMBER
                && (notice.release() | notice.revokedBeforeS()) == 0
                && entry.kind() == Entry.Kind.ORDER_VALUE
                && entry.serial().length() == Names.SERIAL_BYTES
                && buyer.length() > 0
                && buyer.array()[buyer.offset() - Puts.headBytes(buyer.length())]
                        == Party.SHOPPER_FIELD_NUMBER * Fields.TAG + Fields.BYTES;
    }

    private static void writeSale(ColumnWriter out, Owner merchant, FlatEntry sale, int checksum) {
        boolean plain = sale.isPlainOrder();
        out.text.number(plain ? PLAIN_SALE : OTHER_SALE);
        out.text.withLength(merchant.id());
        out.text.withLength(sale.counterparty());
        out.noise.fixed(checksum);
        out.noise.put(sale.serial());
        PackedDetails.write(
                out,
                sale.bytes().skip(sale.serial().offset() - sale.bytes().offset() + Names.SERIAL_BYTES),
                sale.change());
        if (!plain) {
            out.noise.signed(sale.heldChange());
        }
    }

    /** Throws {@link InvalidRequest} or {@link IndexOutOfBoundsException} if they are malformed. */
    static void read(ColumnReader in, Sends.Gathering into) {
        long count = in.noise().number();
        long entriesBytes = in.noise().number();
        Fields.check(count >= 0 && count <= in.text().restBytes());
        Fields.check(entriesBytes >= 0 && entriesBytes <= Messenger.MAX_BYTES);
        into.expect((int) count);
        byte[] entries = new byte[(int) entriesBytes + Puts.HEAD_BYTES];
        Chunks details = new Chunks(USUAL_COLUMN_BYTES);
        int at = 0;
        long epoch = 0;
        long timeMs = 0;
        while (!in.text().isAtEnd()) {
            int kind = (int) in.text().number();
            if (kind == PLAIN_SALE || kind == OTHER_SALE) {
                Owner merchant =
                        Parties.ownerOf(Party.MERCHANT_FIELD_NUMBER, in.text().bytes());
                int checksum = in.noise().word();
                FlatEntry sale = readSale(in, details, kind == PLAIN_SALE, timeMs, entries, at);
                at += sale.bytes().length();
                into.add(FlatNotice.sent(merchant, epoch, sale), checksum);
            } else if (kind == RUN) {
                epoch = in.noise().number();
                timeMs = in.noise().number();
            } else {
                Fields.check(kind == UNPACKED);
                into.addUnpacked();
            }
        }
        in.noise().finish();
    }

    private static FlatEntry readSale(
            ColumnReader in, Chunks details, boolean plain, long timeMs, byte[] out, int from) {
        Span shopper = in.text().bytes();
        Span serial = in.noise().next(Names.SERIAL_BYTES);
        long change = PackedDetails.read(in, details);

        int at = Puts.signed(out, from, Entry.TIME_MS_FIELD_NUMBER, timeMs);
        at = Puts.begin(out, at, Entry.COUNTERPARTY_FIELD_NUMBER, Puts.headBytes(shopper.length()) + shopper.length());
        at = Puts.span(out, at, Party.SHOPPER_FIELD_NUMBER, shopper);
        int shopperAt = at - shopper.length();
        at = Puts.signed(out, at, Entry.CHANGE_FIELD_NUMBER, change);
        at = Puts.signed(
                out, at, Entry.HELD_CHANGE_FIELD_NUMBER, plain ? 0 : in.noise().signed());
        at = Puts.span(out, at, Entry.SERIAL_FIELD_NUMBER, serial);
        Span bytes = new Span(out, from, details.lend().copyTo(out, at) - from);
        return plain
                ? FlatEntry.plainOrder(
                        bytes,
                        timeMs,
                        new Span(out, shopperAt, shopper.length()),
                        change,
                        new Span(out, at - Names.SERIAL_BYTES, Names.SERIAL_BYTES))
                : FlatEntry.parse(bytes, false);
    }
}

package dev.tallowpay.store.requests;

import static dev.tallowpay.rpc.wire.Puts.INT;
import static dev.tallowpay.rpc.wire.Puts.LONG;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Deliver;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.v4.Party;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The notices of a parcel, checked and opened. From format 7 the destination's leader does that once, and logs the plain
 * sales among them packed, with their fields at fixed places. Sources know nothing of it. See journal/logged-records.md.
 *
 * <pre>
 * packed = count:4 (unpacked | run | sale)* crc32c:4
 * run    = 1 epoch:8 time_ms:8
 * sale   = 2 merchant:7 checksum:4 change:4 entry_bytes:2 shopper_at:1 shopper_bytes:1 serial_at:1 merchant's-id entry
 * </pre>
 *
 * A run holds for the sales that follow it. An unpacked one is a zero, and stands for the next of the parcel's sends.
 */
public final class Sends {
    private static final byte UNPACKED = 0;
    private static final byte RUN = 1;
    private static final byte SALE = 2;

    private static final int TIME_AT = 1 + Long.BYTES;
    private static final int RUN_BYTES = TIME_AT + Long.BYTES;

    private static final int CHECKSUM_AT = 1 + Owner.PLACE_BYTES;
    private static final int CHANGE_AT = CHECKSUM_AT + Integer.BYTES;
    private static final int LENGTHS_AT = CHANGE_AT + Integer.BYTES;
    private static final int SERIAL_AT = LENGTHS_AT + Integer.BYTES;
    private static final int SALE_BYTES = SERIAL_AT + 1;
    private static final int BYTE = 0xFF;
    private static final int SHORT = 0xFFFF;

    private final Parcel parcel;
    private final List<FlatNotice> notices;
    private final int[] checksums;
    private final CRC32C crc = new CRC32C();

    private Sends(Parcel parcel, int count) {
        this.parcel = parcel;
        notices = new ArrayList<>(count);
        checksums = new int[count];
    }

    /** Throws {@link InvalidRequest} if any is malformed. */
    public static Sends of(Parcel parcel) {
        if (!parcel.getPacked().isEmpty()) {
            return unpack(parcel, parcel.getPacked().toByteArray());
        }
        Sends sends = new Sends(parcel, parcel.getSendsCount());
        for (ByteString send : parcel.getSendsList()) {
            sends.add(send);
        }
        return sends;
    }

    /** Of each of its parcels. */
    public static Sends[] of(Deliver deliver) {
        return deliver.getParcelsList().stream().map(Sends::of).toArray(Sends[]::new);
    }

    public long[] ownersHashes() {
        long[] hashes = new long[notices.size()];
        for (int i = 0; i < hashes.length; i++) {
            hashes[i] = notices.get(i).to().hash();
        }
        return hashes;
    }

    public List<FlatNotice> notices() {
        return notices;
    }

    /** The CRC-32C of a notice as its source wrote it. */
    public int checksumOf(int place) {
        return checksums[place];
    }

    /** The parcel as a log of format 7 holds it. */
    public Parcel packed() {
        if (notices.isEmpty() || !parcel.getPacked().isEmpty()) {
            return parcel;
        }
        Parcel.Builder rest = parcel.toBuilder().clearSends();
        byte[] out =
                new byte[2 * Integer.BYTES + parcel.getSerializedSize() + notices.size() * (RUN_BYTES + SALE_BYTES)];
        INT.set(out, 0, notices.size());
        int at = Integer.BYTES;
        long epoch = 0;
        long timeMs = 0;
        for (int i = 0; i < notices.size(); i++) {
            FlatNotice notice = notices.get(i);
            FlatEntry sale = notice.entry();
            if (sale == null || !isPlainSale(notice, sale)) {
                out[at++] = UNPACKED;
                rest.addSends(parcel.getSends(i));
                continue;
            }
            if (notice.epoch() != epoch || sale.timeMs() != timeMs) {
                epoch = notice.epoch();
                timeMs = sale.timeMs();
                out[at] = RUN;
                LONG.set(out, at + 1, epoch);
                LONG.set(out, at + TIME_AT, timeMs);
                at += RUN_BYTES;
            }
            at = putSale(out, at, notice.to(), sale, checksums[i]);
        }
        INT.set(out, at, checksum(out, at));
        return rest.setPacked(UnsafeByteOperations.unsafeWrap(out, 0, at + Integer.BYTES))
                .build();
    }

    private static boolean isPlainSale(FlatNotice notice, FlatEntry entry) {
        return notice.to().role() == Party.MERCHANT_FIELD_NUMBER
                && (notice.release() | notice.revokedBeforeS()) == 0
                && entry.isPlainOrder()
                && entry.change() == (int) entry.change()
                && entry.bytes().length() <= SHORT
                && entry.counterparty().length() > 0
                && entry.serial().length() == Names.SERIAL_BYTES
                && entry.serial().offset() - entry.bytes().offset() <= BYTE;
    }

    private static int putSale(byte[] out, int at, Owner merchant, FlatEntry sale, int checksum) {
        int from = sale.bytes().offset();
        out[at] = SALE;
        merchant.putPlace(out, at + 1);
        INT.set(out, at + CHECKSUM_AT, checksum);
        INT.set(out, at + CHANGE_AT, (int) sale.change());
        int shopper =
                (sale.counterparty().offset() - from) | sale.counterparty().length() << Byte.SIZE;
        INT.set(out, at + LENGTHS_AT, sale.bytes().length() | shopper << Short.SIZE);
        out[at + SERIAL_AT] = (byte) (sale.serial().offset() - from);
        return sale.bytes().copyTo(out, merchant.id().copyTo(out, at + SALE_BYTES));
    }

    /** Only a leader writes them, and it has checked each. The checksum keeps out whatever else a caller may send. */
    private static Sends unpack(Parcel parcel, byte[] packed) {
        int end = packed.length - Integer.BYTES;
        Fields.check(end > Integer.BYTES && Integer.compareUnsigned((int) INT.get(packed, 0), end) < 0);
        Sends sends = new Sends(parcel, (int) INT.get(packed, 0));
        Fields.check(sends.checksum(packed, end) == (int) INT.get(packed, end));
        try {
            sends.addAll(packed, end);
        } catch (IndexOutOfBoundsException e) {
            throw Fields.malformed();
        }
        return sends;
    }

    private void addAll(byte[] packed, int end) {
        long epoch = 0;
        long timeMs = 0;
        int unpacked = 0;
        for (int at = Integer.BYTES; at < end; ) {
            switch (packed[at]) {
                case SALE -> at = addSale(packed, at, epoch, timeMs);
                case RUN -> {
                    epoch = (long) LONG.get(packed, at + 1);
                    timeMs = (long) LONG.get(packed, at + TIME_AT);
                    at += RUN_BYTES;
                }
                case UNPACKED -> {
                    add(parcel.getSends(unpacked++));
                    at++;
                }
                default -> throw Fields.malformed();
            }
        }
        Fields.check(unpacked == parcel.getSendsCount() && notices.size() == checksums.length);
    }

    private int addSale(byte[] packed, int at, long epoch, long timeMs) {
        int from = at + SALE_BYTES + Owner.idBytesAt(packed, at + 1);
        int lengths = (int) INT.get(packed, at + LENGTHS_AT);
        FlatEntry sale = FlatEntry.plainOrder(
                new Span(packed, from, lengths & SHORT),
                timeMs,
                new Span(packed, from + (lengths >>> Short.SIZE & BYTE), lengths >>> (Short.SIZE + Byte.SIZE)),
                (int) INT.get(packed, at + CHANGE_AT),
                new Span(packed, from + (packed[at + SERIAL_AT] & BYTE), Names.SERIAL_BYTES));
        Owner merchant = Owner.placedAt(packed, at + 1, Party.MERCHANT_FIELD_NUMBER, at + SALE_BYTES);
        checksums[notices.size()] = (int) INT.get(packed, at + CHECKSUM_AT);
        notices.add(FlatNotice.sent(merchant, epoch, sale));
        return from + (lengths & SHORT);
    }

    private void add(ByteString send) {
        byte[] bytes = send.toByteArray();
        checksums[notices.size()] = checksum(bytes, bytes.length);
        notices.add(FlatNotice.parse(bytes));
    }

    private int checksum(byte[] bytes, int length) {
        crc.reset();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}

package dev.tallowpay.store.requests;

import static dev.tallowpay.rpc.wire.Puts.INT;

import com.google.protobuf.UnsafeByteOperations;
import dev.tallowpay.rpc.Messenger;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Deliver;
import dev.tallowpay.store.api.Parcel;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The notices of a parcel, checked and opened. The destination's leader does that once, and logs the sales among them
 * packed. Sources know nothing of it. See journal/logged-records.md.
 *
 * <pre>
 * packed = ({@link PlacedSales} | 0:4 {@link PackedSales}) crc32c:4
 * </pre>
 */
public final class Sends {
    private final Parcel parcel;
    private final List<FlatNotice> notices;
    private final int[] checksums;

    private Sends(Parcel parcel, List<FlatNotice> notices, int[] checksums) {
        this.parcel = parcel;
        this.notices = notices;
        this.checksums = checksums;
    }

    /** Throws {@link InvalidRequest} if any is malformed. */
    public static Sends of(Parcel parcel) {
        Gathering all = new Gathering(parcel);
        if (parcel.getPacked().isEmpty()) {
            all.expect(parcel.getSendsCount());
            for (int i = 0; i < parcel.getSendsCount(); i++) {
                all.addUnpacked();
            }
        } else {
            unpack(parcel.getPacked().toByteArray(), all);
        }
        return all.finish();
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

    /** The parcel as a log of format 9 holds it. */
    public Parcel packed() {
        if (notices.isEmpty() || !parcel.getPacked().isEmpty() || parcel.getSerializedSize() > Messenger.MAX_BYTES) {
            return parcel;
        }
        Parcel.Builder rest = parcel.toBuilder().clearSends();
        Span packed = PackedSales.write(notices, checksums, place -> rest.addSends(parcel.getSends(place)))
                .joined(Integer.BYTES);
        int end = packed.length() - Integer.BYTES;
        INT.set(packed.array(), end, checksum(packed.array(), end));
        return rest.setPacked(UnsafeByteOperations.unsafeWrap(packed.array(), 0, packed.length()))
                .build();
    }

    /** Only a leader writes them, and it has checked each. The checksum keeps out whatever else a caller may send. */
    private static void unpack(byte[] packed, Gathering into) {
        int end = packed.length - Integer.BYTES;
        Fields.check(end > Integer.BYTES && checksum(packed, end) == (int) INT.get(packed, end));
        try {
            if ((int) INT.get(packed, 0) == 0) {
                PackedSales.read(ColumnReader.of(new Span(packed, Integer.BYTES, end - Integer.BYTES)), into);
            } else {
                PlacedSales.read(packed, end, into);
            }
        } catch (IndexOutOfBoundsException e) {
            throw Fields.malformed();
        }
    }

    private static int checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }

    /** Takes a parcel's notices in their order. */
    static final class Gathering {
        private final Parcel parcel;
        private final ArrayList<FlatNotice> notices = new ArrayList<>();
        private int[] checksums = {};
        private int unpacked;

        private Gathering(Parcel parcel) {
            this.parcel = parcel;
        }

        void expect(int count) {
            notices.ensureCapacity(count);
            checksums = new int[count];
        }

        void add(FlatNotice notice, int checksum) {
            checksums[notices.size()] = checksum;
            notices.add(notice);
        }

        /** The next of the parcel's sends. */
        void addUnpacked() {
            byte[] send = parcel.getSends(unpacked++).toByteArray();
            add(FlatNotice.parse(send), checksum(send, send.length));
        }

        private Sends finish() {
            Fields.check(unpacked == parcel.getSendsCount() && notices.size() == checksums.length);
            return new Sends(parcel, notices, checksums);
        }
    }
}

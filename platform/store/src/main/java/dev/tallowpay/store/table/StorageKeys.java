package dev.tallowpay.store.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Party;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The layout of stored keys: slot, kind, the owner's length and name, and then a name within the owner.
 * The shard's own keys are in a slot past the last.
 */
public final class StorageKeys {
    public static final int KIND_AT = Short.BYTES;
    public static final int SUBJECT_AT = KIND_AT + 2;
    private static final List<RowKind> ALL_KINDS = List.of(RowKind.values());
    private static final int KINDS = ALL_KINDS.size();

    public static final int BUCKETS = (Placement.SLOTS + 1) * KINDS;

    public static final byte[] SHARD = ofShard('s', 0);
    public static final byte[] CHANGES = ofShard('c', 0);
    public static final byte[] EXPIRIES = ofShard('x', 0);
    public static final byte[] KEY_HASHES = ofShard('k', 0);
    public static final byte[] HOLDINGS = ofShard('h', 0);
    public static final byte[] ENTRY_CHECKSUMS = ofShard('w', 0);
    public static final byte[] BARS = ofShard('b', 0);
    public static final byte[] REVOCATIONS = ofShard('v', 0);

    /** What the keys of every {@link #outbox} begin with. */
    public static final byte[] OUTBOXES = Arrays.copyOf(outbox(0), KIND_AT + 2);

    /** The holds by the time at which they expire. It is scanned, so it has a bucket to itself. */
    public static final byte[] DUE_HOLDS = bucketOf(Placement.SLOTS, RowKind.HOLD);

    /** Likewise the pages of accounts. */
    public static final byte[] ACCOUNT_PAGES = bucketOf(Placement.SLOTS, RowKind.EDITS);

    private StorageKeys() {}

    /** A number for each slot and kind, in the order of their keys. No scan crosses from one to another. */
    public static int bucket(byte[] key) {
        return slot(key) * KINDS + key[KIND_AT];
    }

    /** The slot of a bucket that holds owners' rows of this kind, or else -1. */
    public static int slotIfOf(int bucket, RowKind kind) {
        return bucket % KINDS == kind.ordinal() && bucket / KINDS < Placement.SLOTS ? bucket / KINDS : -1;
    }

    public static int slot(byte[] key) {
        return (key[0] << Byte.SIZE) | (key[1] & 0xFF);
    }

    public static byte[] outbox(int destination) {
        return ofShard('o', destination);
    }

    public static byte[] importFrom(int source) {
        return ofShard('i', source);
    }

    public static byte[] link(int other) {
        return ofShard('l', other);
    }

    public static byte[] sentEpochs(int destination) {
        return ofShard('e', destination);
    }

    public static byte[] receivedEpochs(int source) {
        return ofShard('r', source);
    }

    /** What the keys of a slot's rows of one kind begin with. */
    public static byte[] bucketOf(int slot, RowKind kind) {
        return ByteBuffer.allocate(KIND_AT + 1)
                .putShort((short) slot)
                .put((byte) kind.ordinal())
                .array();
    }

    public static List<byte[]> bucketsOf(int slot) {
        return ALL_KINDS.stream().map(kind -> bucketOf(slot, kind)).toList();
    }

    /** Of all slots, in order if the kinds are. */
    public static List<byte[]> bucketsOf(RowKind... kinds) {
        return IntStream.range(0, Placement.SLOTS)
                .boxed()
                .flatMap(slot -> Stream.of(kinds).map(kind -> bucketOf(slot, kind)))
                .toList();
    }

    /** Whether these bytes can be the key of an owner's row. */
    public static boolean isOfAnOwner(byte[] key) {
        return key.length > SUBJECT_AT
                && slot(key) >= 0
                && slot(key) < Placement.SLOTS
                && Byte.toUnsignedInt(key[KIND_AT]) < KINDS
                && nameAt(key) <= key.length;
    }

    public static RowKind kind(byte[] key) {
        return ALL_KINDS.get(key[KIND_AT]);
    }

    /** Of the owner of a row, such as "shopper:ann". */
    public static Span subject(byte[] key) {
        return new Span(key, SUBJECT_AT, nameAt(key) - SUBJECT_AT);
    }

    /** Of an {@linkplain #owner owner's key}. */
    public static Span subject(Span owner) {
        return owner.skip(SUBJECT_AT);
    }

    /** Of a row, within its owner. */
    public static Span nameOf(byte[] key) {
        return Span.of(key).skip(nameAt(key));
    }

    public static byte[] ownerOf(byte[] key) {
        return row(Arrays.copyOf(key, nameAt(key)), RowKind.ACCOUNT);
    }

    /** The owner's only row of this kind, or what all of them begin with. */
    public static byte[] row(byte[] owner, RowKind kind) {
        return row(owner, kind, Span.EMPTY);
    }

    public static byte[] row(byte[] owner, RowKind kind, Span name) {
        byte[] key = Arrays.copyOf(owner, owner.length + name.length());
        key[KIND_AT] = (byte) kind.ordinal();
        name.copyTo(key, owner.length);
        return key;
    }

    private static int nameAt(byte[] key) {
        return SUBJECT_AT + Byte.toUnsignedInt(key[KIND_AT + 1]);
    }

    public static byte[] owner(Party party) {
        return owner(Names.subject(party));
    }

    public static byte[] owner(String subject) {
        return owner(subject.getBytes(UTF_8));
    }

    /** The key of an owner's account, from which its other keys are made. */
    public static byte[] owner(byte[] name) {
        return owner(Span.EMPTY, Span.of(name));
    }

    /** From the two parts of its subject. */
    public static byte[] owner(Span role, Span id) {
        int length = role.length() + id.length();
        byte[] key = new byte[SUBJECT_AT + length];
        id.copyTo(key, role.copyTo(key, SUBJECT_AT));
        int slot = Placement.slotOf(key, SUBJECT_AT, length);
        key[0] = (byte) (slot >>> Byte.SIZE);
        key[1] = (byte) slot;
        key[KIND_AT + 1] = (byte) length;
        return key;
    }

    /** A chunk is named by its last position, so one seek finds the chunk that holds any position. */
    public static byte[] chunk(byte[] feed, long lastPosition) {
        return ByteBuffer.allocate(feed.length + Long.BYTES)
                .put(feed)
                .putLong(lastPosition)
                .array();
    }

    public static long lastPositionOf(byte[] chunk) {
        return ByteBuffer.wrap(chunk).getLong(chunk.length - Long.BYTES);
    }

    /** Stored key filters depend on this, so it is part of the format. */
    public static long hash(byte[] key) {
        return spread(shortHash(key));
    }

    public static int shortHash(byte[] key) {
        CRC32C checksum = new CRC32C();
        checksum.update(key);
        return (int) checksum.getValue();
    }

    public static long spread(int shortHash) {
        long spread = Integer.toUnsignedLong(shortHash) * 0xD6E8FEB86659FD93L;
        return spread ^ (spread >>> Integer.SIZE);
    }

    /** The least key that is greater than this one. */
    public static byte[] successor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    /** The least key that is greater than every key with this prefix. */
    public static byte[] endOf(byte[] prefix) {
        int last = prefix.length - 1;
        while (prefix[last] == (byte) 0xFF) {
            last--;
        }
        byte[] end = Arrays.copyOf(prefix, last + 1);
        end[last]++;
        return end;
    }

    private static byte[] ofShard(char what, int number) {
        return ByteBuffer.allocate(KIND_AT + 2 + Short.BYTES)
                .putShort((short) Placement.SLOTS)
                .put((byte) 0)
                .put((byte) what)
                .putShort((short) number)
                .array();
    }
}

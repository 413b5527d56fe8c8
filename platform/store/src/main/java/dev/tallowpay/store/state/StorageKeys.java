package dev.tallowpay.store.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Shelves;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * The layout of stored keys: slot, kind, the owner's length and name, and then a name within the owner.
 * The shard's own keys are in a slot past the last.
 */
final class StorageKeys {
    private static final int KIND_AT = Short.BYTES;
    private static final byte HEAD = 0;
    private static final byte ONCE_KEY = 1;
    private static final byte ROW = 2;
    private static final byte FEED = 3;
    private static final int KINDS = 4;
    private static final byte[] SHELF = Shelves.OWNER.getBytes(UTF_8);

    static final int BUCKETS = (Placement.SLOTS + 1) * KINDS;

    static final byte[] SHARD = ofShard('s', 0);
    static final byte[] CHANGES = ofShard('c', 0);
    static final byte[] EXPIRIES = ofShard('x', 0);
    static final byte[] KEY_HASHES = ofShard('k', 0);
    static final byte[] HOLDINGS = ofShard('h', 0);
    static final byte[] ORIGINS = ofShard('g', 0);

    private StorageKeys() {}

    /** A number for each slot and kind, in the order of their keys. No scan crosses from one to another. */
    static int bucket(byte[] key) {
        return slot(key) * KINDS + key[KIND_AT];
    }

    static int slot(byte[] key) {
        return (key[0] << Byte.SIZE) | (key[1] & 0xFF);
    }

    /** What the once-keys of all of a slot's owners begin with. */
    static byte[] onceKeysOf(int slot) {
        return bucketPrefix(slot, ONCE_KEY);
    }

    static byte[] headsOf(int slot) {
        return bucketPrefix(slot, HEAD);
    }

    /** What the keys of each of a slot's buckets begin with. */
    static List<byte[]> bucketsOf(int slot) {
        return IntStream.range(0, KINDS)
                .mapToObj(kind -> bucketPrefix(slot, (byte) kind))
                .toList();
    }

    /** Whether these bytes can be the key of an owner's head, once-key, row or chunk. */
    static boolean isOfAnOwner(byte[] key) {
        return key.length > KIND_AT + 2
                && slot(key) >= 0
                && slot(key) < Placement.SLOTS
                && Byte.toUnsignedInt(key[KIND_AT]) < KINDS;
    }

    static boolean isHead(byte[] key) {
        return key[KIND_AT] == HEAD;
    }

    static boolean isRow(byte[] key) {
        return key[KIND_AT] == ROW;
    }

    static boolean isOnceKey(byte[] key) {
        return key[KIND_AT] == ONCE_KEY;
    }

    /** For one of the once-keys' kind: whether it is a {@link #sharedReads} key, or that of its count. */
    static boolean isSharedReads(byte[] key) {
        int name = KIND_AT + 2 + Byte.toUnsignedInt(key[KIND_AT + 1]);
        return name < key.length && key[name] == (byte) 0xFF;
    }

    /** A shelf's keys lie in the slot that its name hashes to, but do not belong to it. */
    static boolean isOfAShelf(byte[] key) {
        int end = KIND_AT + 2 + SHELF.length;
        return key.length >= end
                && Byte.toUnsignedInt(key[KIND_AT + 1]) >= SHELF.length
                && Arrays.equals(key, KIND_AT + 2, end, SHELF, 0, SHELF.length);
    }

    static String ownerName(byte[] head) {
        return new String(head, KIND_AT + 2, head.length - KIND_AT - 2, UTF_8);
    }

    private static byte[] bucketPrefix(int slot, byte kind) {
        return ByteBuffer.allocate(KIND_AT + 1).putShort((short) slot).put(kind).array();
    }

    static byte[] outbox(int destination) {
        return ofShard('o', destination);
    }

    static byte[] importFrom(int source) {
        return ofShard('i', source);
    }

    static byte[] link(int other) {
        return ofShard('l', other);
    }

    static byte[] sentEpochs(int destination) {
        return ofShard('e', destination);
    }

    static byte[] receivedEpochs(int source) {
        return ofShard('r', source);
    }

    /** The key of an owner's head, from which its other keys are made. */
    static byte[] owner(String owner) {
        return owner(owner.getBytes(UTF_8));
    }

    static byte[] owner(byte[] name) {
        byte[] key = new byte[KIND_AT + 2 + name.length];
        int slot = Placement.slotOf(name);
        key[0] = (byte) (slot >>> Byte.SIZE);
        key[1] = (byte) slot;
        key[KIND_AT] = HEAD;
        key[KIND_AT + 1] = (byte) name.length;
        System.arraycopy(name, 0, key, KIND_AT + 2, name.length);
        return key;
    }

    static byte[] nameOf(byte[] owner) {
        return Arrays.copyOfRange(owner, owner.length - nameBytes(owner), owner.length);
    }

    static int nameBytes(byte[] owner) {
        return owner.length - KIND_AT - 2;
    }

    static byte[] onceKey(byte[] owner, String key) {
        return onceKey(owner, key.getBytes(UTF_8));
    }

    static byte[] onceKey(byte[] owner, byte[] key) {
        return join(owner, ONCE_KEY, key);
    }

    /** Among the once-keys, none of which can begin with this byte, as it is not UTF-8. */
    static byte[] sharedReads(byte[] owner, byte[] digest) {
        return join(
                owner,
                ONCE_KEY,
                ByteBuffer.allocate(1 + digest.length)
                        .put((byte) 0xFF)
                        .put(digest)
                        .array());
    }

    /** The key of the head of the owner that has this key. */
    static byte[] ownerOf(byte[] key) {
        byte[] owner = Arrays.copyOf(key, KIND_AT + 2 + Byte.toUnsignedInt(key[KIND_AT + 1]));
        owner[KIND_AT] = HEAD;
        return owner;
    }

    static byte[] row(byte[] owner, String name) {
        return row(owner, name.getBytes(UTF_8));
    }

    static byte[] row(byte[] owner, byte[] name) {
        return join(owner, ROW, name);
    }

    static String rowName(byte[] owner, byte[] row) {
        return new String(row, owner.length, row.length - owner.length, UTF_8);
    }

    static byte[] feed(byte[] owner, int feed) {
        return join(owner, FEED, new byte[] {(byte) feed});
    }

    /** A chunk is named by its last position, so one seek finds the chunk that holds any position. */
    static byte[] chunk(byte[] feed, long lastPosition) {
        return ByteBuffer.allocate(feed.length + Long.BYTES)
                .put(feed)
                .putLong(lastPosition)
                .array();
    }

    static long lastPositionOf(byte[] chunk) {
        return ByteBuffer.wrap(chunk).getLong(chunk.length - Long.BYTES);
    }

    /** Stored key filters depend on this, so it is part of the format. */
    static long hash(byte[] key) {
        return spread(shortHash(key));
    }

    static int shortHash(byte[] key) {
        CRC32C checksum = new CRC32C();
        checksum.update(key);
        return (int) checksum.getValue();
    }

    static long spread(int shortHash) {
        long spread = Integer.toUnsignedLong(shortHash) * 0xD6E8FEB86659FD93L;
        return spread ^ (spread >>> Integer.SIZE);
    }

    /** The least key that is greater than this one. */
    static byte[] successor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    /** The least key that is greater than every key with this prefix. */
    static byte[] endOf(byte[] prefix) {
        int last = prefix.length - 1;
        while (prefix[last] == (byte) 0xFF) {
            last--;
        }
        byte[] end = Arrays.copyOf(prefix, last + 1);
        end[last]++;
        return end;
    }

    private static byte[] join(byte[] owner, byte kind, byte[] name) {
        byte[] key = Arrays.copyOf(owner, owner.length + name.length);
        key[KIND_AT] = kind;
        System.arraycopy(name, 0, key, owner.length, name.length);
        return key;
    }

    private static byte[] ofShard(char what, int number) {
        return ByteBuffer.allocate(KIND_AT + 2 + Short.BYTES)
                .putShort((short) Placement.SLOTS)
                .put(HEAD)
                .put((byte) what)
                .putShort((short) number)
                .array();
    }
}

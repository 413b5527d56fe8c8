package dev.tallowpay.store.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.store.api.Placement;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** The layout of keys in RocksDB. An owner's keys begin with its slot; the shard's own sort after every slot. */
final class StorageKeys {
    private static final byte NO_SLOT = (byte) 0xFF;

    static final byte[] SHARD = {NO_SLOT, 's'};
    static final byte[] CHANGES = {NO_SLOT, 'c'};
    static final byte[] EXPIRIES = {NO_SLOT, 'x'};

    private StorageKeys() {}

    static byte[] outbox(int destination) {
        return new byte[] {NO_SLOT, 'o', (byte) (destination >>> 8), (byte) destination};
    }

    /** The key of an owner's head, and the prefix of all its other keys. The length keeps owners apart. */
    static byte[] owner(String owner) {
        byte[] name = owner.getBytes(UTF_8);
        return ByteBuffer.allocate(Short.BYTES + 1 + name.length)
                .putShort((short) Placement.slotOf(owner))
                .put((byte) name.length)
                .put(name)
                .array();
    }

    static byte[] onceKey(byte[] owner, String key) {
        return join(owner, 'k', key.getBytes(UTF_8));
    }

    static byte[] row(byte[] owner, String name) {
        return join(owner, 'r', name.getBytes(UTF_8));
    }

    static String rowName(byte[] owner, byte[] row) {
        return new String(row, owner.length + 1, row.length - owner.length - 1, UTF_8);
    }

    static byte[] feed(byte[] owner, int feed) {
        return join(owner, 'f', new byte[] {(byte) feed});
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
        CRC32C checksum = new CRC32C();
        checksum.update(key);
        long spread = checksum.getValue() * 0xD6E8FEB86659FD93L;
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

    private static byte[] join(byte[] owner, char kind, byte[] name) {
        byte[] key = Arrays.copyOf(owner, owner.length + 1 + name.length);
        key[owner.length] = (byte) kind;
        System.arraycopy(name, 0, key, owner.length + 1, name.length);
        return key;
    }
}

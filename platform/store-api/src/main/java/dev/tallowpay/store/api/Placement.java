package dev.tallowpay.store.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.zip.CRC32C;

/**
 * Where each owner lives. An owner hashes to one of {@link #SLOTS} slots for ever, and a shard holds
 * a run of slots. Stored keys begin with the slot, so a slot is one key range that could be moved.
 */
public record Placement(int shards) {
    public static final int SLOTS = 4096;

    private static final int SLOT_BITS = Integer.numberOfTrailingZeros(SLOTS);
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    public Placement {
        if (shards < 1 || shards > SLOTS) {
            throw new IllegalArgumentException("shards must be between 1 and " + SLOTS + ", not " + shards);
        }
    }

    /** Part of the on-disk format. */
    public static int slotOf(String owner) {
        return slotOf(owner.getBytes(UTF_8));
    }

    public static int slotOf(byte[] ownerInUtf8) {
        CRC32C checksum = new CRC32C();
        checksum.update(ownerInUtf8);
        // A CRC is linear, so names that count upwards would fill the slots unevenly without the mixing.
        return (int) ((checksum.getValue() * GOLDEN_RATIO) >>> (Long.SIZE - SLOT_BITS));
    }

    public int shardOfSlot(int slot) {
        return slot * shards / SLOTS;
    }

    public int shardOf(String owner) {
        return shardOfSlot(slotOf(owner));
    }
}

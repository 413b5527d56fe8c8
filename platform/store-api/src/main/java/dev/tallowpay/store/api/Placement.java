package dev.tallowpay.store.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.tallowpay.rpc.SlotTable;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Where each owner lives. An owner hashes to one of {@link #SLOTS} slots for ever, and this table gives each slot's shard.
 *
 * <p>A slot only ever moves to a shard with a higher number, and no table names that shard before it has the slot. So a
 * slot's shard is also its version: of two tables the higher entry is the later, whoever they come from and however late.
 */
public final class Placement {
    public static final int SLOTS = 4096;

    private static final int SLOT_BITS = Integer.numberOfTrailingZeros(SLOTS);
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    /** A run of slots is written as its last slot and its shard. */
    private static final int RUN_BYTES = 2 * Short.BYTES;

    private final short[] shards = new short[SLOTS];

    /** The table that a cluster of so many shards is founded with. Part of the on-disk format. */
    public Placement(int foundingShards) {
        this(slot -> slot * foundingShards / SLOTS);
        if (foundingShards < 1 || foundingShards > SLOTS) {
            throw new IllegalArgumentException("shards must be between 1 and " + SLOTS + ", not " + foundingShards);
        }
    }

    private Placement(IntUnaryOperator shardOfSlot) {
        for (int slot = 0; slot < SLOTS; slot++) {
            shards[slot] = (short) shardOfSlot.applyAsInt(slot);
        }
    }

    /** As far as a cluster's map knows. */
    public static Placement of(SlotTable table) {
        return new Placement(table.foundingShards()).merge(parse(table.moves()));
    }

    /** Slots that the bytes leave out are on shard 0, which says nothing. Throws if they are no table. */
    public static Placement parse(ByteString bytes) {
        Placement parsed = new Placement(_ -> 0);
        ByteBuffer runs = bytes.asReadOnlyByteBuffer();
        for (int first = 0; runs.hasRemaining(); ) {
            int last = runs.remaining() < RUN_BYTES ? -1 : runs.getShort();
            short shard = last < first || last >= SLOTS ? -1 : runs.getShort();
            if (shard < 0 || shard >= SLOTS) {
                throw new IllegalArgumentException("the table of slots is malformed");
            }
            Arrays.fill(parsed.shards, first, last + 1, shard);
            first = last + 1;
        }
        return parsed;
    }

    public ByteString toBytes() {
        ByteBuffer runs = ByteBuffer.allocate(SLOTS * RUN_BYTES);
        for (int slot = 0; slot < SLOTS; slot++) {
            if (slot == SLOTS - 1 || shards[slot + 1] != shards[slot]) {
                runs.putShort((short) slot).putShort(shards[slot]);
            }
        }
        return ByteString.copyFrom(runs.flip());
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
        return shards[slot];
    }

    public int shardOf(String owner) {
        return shardOfSlot(slotOf(owner));
    }

    /** One more than the highest shard that has a slot. */
    public int shards() {
        return 1 + IntStream.range(0, SLOTS).map(this::shardOfSlot).max().orElseThrow();
    }

    public Slots slotsOf(int shard) {
        return Slots.of(IntStream.range(0, SLOTS).filter(slot -> shards[slot] == shard));
    }

    /** How many slots the shard has over its share, once a cluster has grown to so many shards. */
    public int surplus(int shard, int among) {
        return slotsOf(shard).size() - SLOTS / among - (shard < SLOTS % among ? 1 : 0);
    }

    /** All that either table knows. */
    public Placement merge(Placement other) {
        return new Placement(slot -> Math.max(shards[slot], other.shards[slot]));
    }

    public Placement with(Slots slots, int shard) {
        return new Placement(slot -> slots.contains(slot) ? shard : shards[slot]);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Placement placement && Arrays.equals(shards, placement.shards);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(shards);
    }
}

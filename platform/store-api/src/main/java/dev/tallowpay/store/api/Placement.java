package dev.tallowpay.store.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.tallowpay.rpc.SlotTable;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Where each owner lives. An owner hashes to one of {@link #SLOTS} slots for ever, and this table gives each slot's shard.
 *
 * <p>Each handover raises a slot's epoch, and no table names a shard before it has the slot. So of two tables the
 * entry with the higher epoch is the later, whoever they come from and however late. A slot that has only moved upwards
 * has its shard's number as its epoch.
 */
public final class Placement {
    public static final int SLOTS = 4096;

    private static final int SLOT_BITS = Integer.numberOfTrailingZeros(SLOTS);
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    /** A run of slots is written as its last slot and its shard, and then its epoch if that differs from the shard. */
    private static final int RUN_BYTES = 2 * Short.BYTES;

    /** Set in the last slot of a run that has an epoch. */
    private static final int HAS_EPOCH = 1 << 14;

    private static final int BLOCK_SLOTS = 64;
    private static final short MIXED = -1;

    private final short[] shards = new short[SLOTS];
    private final int[] epochs = new int[SLOTS];

    /**
     * The shard of each block whose slots all have the same, or {@link #MIXED}. A busy node finds most of the whole table out of
     * its cache in every turn, and this takes only two lines.
     */
    private final short[] blocks = new short[SLOTS / BLOCK_SLOTS];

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
            epochs[slot] = shards[slot];
        }
        sumUp();
    }

    /** Call after any change of the shards. */
    private void sumUp() {
        for (int slot = 0; slot < SLOTS; slot++) {
            int block = slot / BLOCK_SLOTS;
            blocks[block] = (slot % BLOCK_SLOTS == 0 || blocks[block] == shards[slot]) ? shards[slot] : MIXED;
        }
    }

    /** As far as a cluster's map knows. */
    public static Placement of(SlotTable table) {
        return new Placement(table.foundingShards()).merge(parse(table.moves()));
    }

    public static Placement of(IntUnaryOperator shardOfSlot, IntUnaryOperator epochOfSlot) {
        Placement placement = new Placement(shardOfSlot);
        Arrays.setAll(placement.epochs, epochOfSlot);
        return placement;
    }

    /** Slots that the bytes leave out are on shard 0, which says nothing. Throws if they are no table. */
    public static Placement parse(ByteString bytes) {
        Placement parsed = new Placement(_ -> 0);
        ByteBuffer runs = bytes.asReadOnlyByteBuffer();
        for (int first = 0; runs.hasRemaining(); ) {
            int head = runs.remaining() < RUN_BYTES ? -1 : runs.getShort();
            int last = head & ~HAS_EPOCH;
            short shard = last < first || last >= SLOTS ? -1 : runs.getShort();
            int epoch = head == last ? shard : runs.remaining() < Integer.BYTES ? -1 : runs.getInt();
            if (shard < 0 || shard >= SLOTS || epoch < 0) {
                throw new IllegalArgumentException("the table of slots is malformed");
            }
            Arrays.fill(parsed.shards, first, last + 1, shard);
            Arrays.fill(parsed.epochs, first, last + 1, epoch);
            first = last + 1;
        }
        parsed.sumUp();
        return parsed;
    }

    public ByteString toBytes() {
        ByteBuffer runs = ByteBuffer.allocate(SLOTS * (RUN_BYTES + Integer.BYTES));
        for (int slot = 0; slot < SLOTS; slot++) {
            if (slot < SLOTS - 1 && shards[slot + 1] == shards[slot] && epochs[slot + 1] == epochs[slot]) {
                continue;
            }
            if (epochs[slot] == shards[slot]) {
                runs.putShort((short) slot).putShort(shards[slot]);
            } else {
                runs.putShort((short) (slot | HAS_EPOCH)).putShort(shards[slot]).putInt(epochs[slot]);
            }
        }
        return ByteString.copyFrom(runs.flip());
    }

    /** Part of the on-disk format. */
    public static int slotOf(String owner) {
        return slotOf(owner.getBytes(UTF_8));
    }

    public static int slotOf(byte[] ownerInUtf8) {
        return slotOf(ownerInUtf8, 0, ownerInUtf8.length);
    }

    public static int slotOf(byte[] ownerInUtf8, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(ownerInUtf8, offset, length);
        // A CRC is linear, so names that count upwards would fill the slots unevenly without the mixing.
        return (int) ((checksum.getValue() * GOLDEN_RATIO) >>> (Long.SIZE - SLOT_BITS));
    }

    public int shardOfSlot(int slot) {
        int shard = blocks[Math.floorDiv(slot, BLOCK_SLOTS)];
        return shard == MIXED ? shards[slot] : shard;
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

    /** How many shards have a slot. */
    public int holders() {
        return (int) IntStream.range(0, SLOTS).map(this::shardOfSlot).distinct().count();
    }

    public int epochOfSlot(int slot) {
        return epochs[slot];
    }

    /** Whether this table has later news of the slot. Only lost history gives two shards one epoch. */
    public boolean isAheadOf(Placement other, int slot) {
        return epochs[slot] == other.epochs[slot]
                ? shards[slot] > other.shards[slot]
                : epochs[slot] > other.epochs[slot];
    }

    /** All that either table knows. */
    public Placement merge(Placement other) {
        return merge(other, _ -> true);
    }

    /** With what the other knows of some slots. */
    public Placement merge(Placement other, IntPredicate heeded) {
        Placement merged = new Placement(_ -> 0);
        for (int slot = 0; slot < SLOTS; slot++) {
            Placement later = other.isAheadOf(this, slot) && heeded.test(slot) ? other : this;
            merged.shards[slot] = later.shards[slot];
            merged.epochs[slot] = later.epochs[slot];
        }
        merged.sumUp();
        return merged;
    }

    /** After those of the slots that are elsewhere have been handed to this shard. */
    public Placement with(Slots slots, int shard) {
        Placement next = merge(this);
        slots.stream().filter(slot -> shards[slot] != shard).forEach(slot -> {
            next.shards[slot] = (short) shard;
            next.epochs[slot] = Math.max(epochs[slot] + 1, shard);
        });
        next.sumUp();
        return next;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Placement placement
                && Arrays.equals(shards, placement.shards)
                && Arrays.equals(epochs, placement.epochs);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(shards);
    }
}

package dev.tallowpay.store.api;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.stream.IntStream;

/** A set of slots that never changes. */
public final class Slots {
    public static final Slots NONE = new Slots(new BitSet());

    private final BitSet members;

    private Slots(BitSet members) {
        this.members = members;
    }

    public static Slots of(IntStream slots) {
        return new Slots(slots.collect(BitSet::new, BitSet::set, BitSet::or));
    }

    /** Bits past the last slot are ignored. */
    public static Slots parse(ByteString bytes) {
        return new Slots(BitSet.valueOf(bytes.toByteArray()).get(0, Placement.SLOTS));
    }

    public ByteString toBytes() {
        return ByteString.copyFrom(members.toByteArray());
    }

    public boolean contains(int slot) {
        return members.get(slot);
    }

    public boolean isEmpty() {
        return members.isEmpty();
    }

    public int size() {
        return members.cardinality();
    }

    /** In rising order. */
    public IntStream stream() {
        return members.stream();
    }

    public Slots lowest(int count) {
        return of(stream().limit(count));
    }

    public Slots plus(Slots others) {
        return of(IntStream.concat(stream(), others.stream()));
    }

    public Slots minus(Slots others) {
        return of(stream().filter(slot -> !others.contains(slot)));
    }

    public Slots within(Slots others) {
        return of(stream().filter(others::contains));
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Slots slots && members.equals(slots.members);
    }

    @Override
    public int hashCode() {
        return members.hashCode();
    }

    @Override
    public String toString() {
        return members.toString();
    }
}

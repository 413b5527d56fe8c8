package dev.tallowpay.store.digest;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.digest.wire.Digest;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;

/** For each part of a state, the sum of its items' hashes. So the order and the place of the items do not count. */
public final class Sums {
    /** Raise it with any change to what is hashed, here or in {@link Effects}, or replicas of two builds would differ. */
    public static final int SCHEME = 2;

    private final Map<Digest.Part, Long> sums = new EnumMap<>(Digest.Part.class);
    private final MessageDigest sha256 = Names.newSha256();
    private final ByteBuffer numbers = ByteBuffer.allocate(Long.BYTES);

    /** A part that a later format added is left out unless it has an item. */
    public Sums() {

        EnumSet.range(Digest.Part.BALANCES, Digest.Part.SETTLEMENT).forEach(part -> sums.put(part, 0L));
    }

    public void add(Digest.Part part, byte[] name, long number, ByteString... contents) {
        sums.merge(part, hash(name, number, contents), Long::sum);
    }

    public List<Digest> at(long index, long term) {
        return sums.entrySet().stream()
                .map(sum -> Digest.newBuilder()
                        .setPart(sum.getKey())
                        .setIndex(index)
                        .setTerm(term)
                        .setValue(sum.getValue())
                        .build())
                .toList();
    }

    private long hash(byte[] name, long number, ByteString... contents) {
        update(number);
        update(name);
        for (ByteString each : contents) {
            update(each.toByteArray());
        }
        return ByteBuffer.wrap(sha256.digest()).getLong();
    }

    private void update(byte[] bytes) {
        update(bytes.length);
        sha256.update(bytes);
    }

    private void update(long number) {
        sha256.update(numbers.putLong(0, number).array());
    }
}

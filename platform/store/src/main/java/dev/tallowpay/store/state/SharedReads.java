package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Decision;
import dev.tallowpay.store.api.Found;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Objects;

/**
 * The long reads that are kept under once-keys, stored once for each owner and content. A write that changes nothing finds
 * what the last one found, and so stores only a digest.
 */
record SharedReads(Table table) {
    /** Shorter ones cost less than sharing them would. */
    private static final int LEAST_BYTES = 256;

    /** Takes long reads out of the decision, and returns where they are; nothing if they stay. */
    ByteString share(byte[] owner, Decision.Builder decision) {
        Decision reads =
                Decision.newBuilder().addAllFound(decision.getFoundList()).build();
        if (reads.getSerializedSize() < LEAST_BYTES) {
            return ByteString.EMPTY;
        }
        byte[] bytes = reads.toByteArray();
        byte[] key = StorageKeys.sharedReads(owner, sha256(bytes));
        if (changeUsers(key, 1) == 1) {
            table.put(key, bytes);
        }
        decision.clearFound();
        return ByteString.copyFrom(key);
    }

    List<Found> get(ByteString key) {
        return Records.parse(Decision.parser(), Objects.requireNonNull(table.get(key.toByteArray())))
                .getFoundList();
    }

    void release(ByteString key) {
        if (changeUsers(key.toByteArray(), -1) == 0) {
            table.delete(key.toByteArray());
        }
    }

    private long changeUsers(byte[] key, int change) {
        byte[] usersKey = StorageKeys.successor(key);
        byte[] stored = table.get(usersKey);
        long users = change + (stored == null ? 0 : ByteBuffer.wrap(stored).getLong());
        if (users == 0) {
            table.delete(usersKey);
        } else {
            table.put(usersKey, ByteBuffer.allocate(Long.BYTES).putLong(users).array());
        }
        return users;
    }

    private static byte[] sha256(byte[] bytes) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(bytes);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}

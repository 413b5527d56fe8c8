package dev.tallowpay.store.state;

import java.nio.ByteBuffer;

/**
 * An owner's total 0 and feed 0, as they stand. It is good until the next change to any account.
 *
 * @param key the owner's, as in {@link StorageKeys#owner}
 * @param lastEntry where in the journal the feed's last entry is, or {@link Journal#NOWHERE}
 */
record Account(byte[] key, int probe, boolean hasBalance, long balance, long length, long lastEntry) {
    private static final int CACHED_BYTES = 3 * Long.BYTES + Integer.BYTES;

    byte[] name() {
        return StorageKeys.nameOf(key);
    }

    long balanceOr(long initial) {
        return hasBalance ? balance : initial;
    }

    Standing withBalance(long newBalance) {
        return new Standing(probe, true, newBalance, length, lastEntry);
    }

    Standing withEntry() {
        return new Standing(probe, hasBalance, balance, length + 1, lastEntry);
    }

    Standing withPosting(long change, long initial) {
        return new Standing(probe, true, Mutations.saturatedSum(balanceOr(initial), change), length + 1, lastEntry);
    }

    static Account of(byte[] key, Standing standing, long lastEntry) {
        return new Account(
                key, standing.probe(), standing.hasBalance(), standing.balance(), standing.length(), lastEntry);
    }

    static Account fromCache(byte[] key, byte[] cached) {
        ByteBuffer in = ByteBuffer.wrap(cached);
        int head = in.getInt();
        return new Account(key, head / 2, head % 2 == 1, in.getLong(), in.getLong(), in.getLong());
    }

    byte[] forCache() {
        return ByteBuffer.allocate(CACHED_BYTES)
                .putInt(2 * probe + (hasBalance ? 1 : 0))
                .putLong(balance)
                .putLong(length)
                .putLong(lastEntry)
                .array();
    }
}

package dev.tallowpay.store.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * An owner's total 0 and feed 0, as they stand. It is good until the next change to any account.
 *
 * @param key the owner's, as in {@link StorageKeys#owner}
 * @param lastEntry where in the journal the feed's last entry is, or {@link Journal#NOWHERE}
 */
record Account(byte[] key, int probe, boolean hasBalance, long balance, long length, long lastEntry) {
    private static final int CACHED_WORDS = 4;
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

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

    /** As a fact at this position left it. */
    static Account after(Fact fact, long position, byte[] key, Standing standing) {
        return of(key, standing, fact.hasEntry() ? position : standing.previous());
    }

    static Account fromCache(byte[] key, byte[] cached) {
        int head = (int) word(cached, 0);
        return new Account(key, head / 2, head % 2 == 1, word(cached, 1), word(cached, 2), word(cached, 3));
    }

    byte[] forCache() {
        byte[] cached = new byte[CACHED_WORDS * Long.BYTES];
        WORD.set(cached, 0, 2L * probe + (hasBalance ? 1 : 0));
        WORD.set(cached, Long.BYTES, balance);
        WORD.set(cached, 2 * Long.BYTES, length);
        WORD.set(cached, 3 * Long.BYTES, lastEntry);
        return cached;
    }

    private static long word(byte[] cached, int number) {
        return (long) WORD.get(cached, number * Long.BYTES);
    }
}

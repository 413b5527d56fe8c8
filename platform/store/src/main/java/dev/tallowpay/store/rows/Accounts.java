package dev.tallowpay.store.rows;

import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Account;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;
import java.util.Arrays;
import java.util.List;

/**
 * Reads and writes owners' accounts, by their {@linkplain StorageKeys#owner keys} and those keys' {@linkplain
 * StorageKeys#hash hashes}. The current account is the one that was last sought. Any other use of an account, here or
 * through {@link Rows}, leaves none current.
 */
public final class Accounts {
    private final Rows rows;
    private final FieldWriter writer = new FieldWriter();
    private byte[] currentOwner = {};
    private Balance current = new Balance(0, 0, 0, 0);

    public Accounts(Rows rows) {
        this.rows = rows;
    }

    public Balance get(byte[] owner, long openingCredit) {
        byte[] row = rows.get(owner);
        long amount = row.length == 0 && Parties.isShopper(owner) ? openingCredit : 0;
        long carried = 0;
        long held = 0;
        long sequence = 0;
        for (FieldReader in = new FieldReader(Span.of(row)); in.next(); ) {
            switch (in.number()) {
                case Account.BALANCE_FIELD_NUMBER -> amount = in.sint64();
                case Account.CARRIED_FIELD_NUMBER -> carried = in.integer();
                case Account.HELD_FIELD_NUMBER -> held = in.integer();
                default -> sequence = in.integer();
            }
        }
        return new Balance(amount, carried, held, sequence);
    }

    public void put(byte[] owner, Balance balance) {
        rows.put(
                owner,
                writer.sint64(Account.BALANCE_FIELD_NUMBER, balance.amount())
                        .integer(Account.CARRIED_FIELD_NUMBER, balance.carried())
                        .integer(Account.HELD_FIELD_NUMBER, balance.held())
                        .presentInteger(Account.SEQUENCE_FIELD_NUMBER, balance.sequence())
                        .finish());
    }

    /** Makes this account the current one. It creates nothing. */
    public void seek(byte[] owner, long hash, long openingCredit) {
        current = get(owner, openingCredit);
        currentOwner = owner;
    }

    public long amount() {
        return current.amount();
    }

    public long held() {
        return current.held();
    }

    public long sequence() {
        return current.sequence();
    }

    /** Changes the current account as {@link Balance#after} does. It stays current. */
    public void post(long change, long heldChange) {
        current = current.after(change, heldChange);
        put(currentOwner, current);
    }

    /** A hint for any thread. */
    public boolean mayBeOnDisk(long hash) {
        return !rows.cacheOf(RowKind.ACCOUNT).mayHave(hash) && rows.mayExist(hash);
    }

    /** The same for the first {@code count} hashes, whose misses of the processor's cache overlap. */
    public void mayBeOnDisk(long[] hashes, int count, boolean[] answers) {
        for (int i = 0; i < count; i++) {
            answers[i] = mayBeOnDisk(hashes[i]);
        }
    }

    /** Brings these accounts into the processor's cache. */
    public void prefetch(long[] hashes, int count) {
        rows.cacheOf(RowKind.ACCOUNT).prefetch(Arrays.copyOf(hashes, count));
    }

    public void prefetch(List<byte[]> owners) {
        rows.prefetch(owners, List.of());
    }
}

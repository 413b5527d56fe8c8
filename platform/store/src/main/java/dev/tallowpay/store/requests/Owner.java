package dev.tallowpay.store.requests;

import dev.tallowpay.rpc.wire.Puts;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.table.StorageKeys;

/**
 * A party to a movement of money, with what posting needs of it worked out once.
 *
 * @param key its {@linkplain StorageKeys#owner key}
 * @param role the number of its field in a {@link Party}
 */
public record Owner(byte[] key, int role, int shortHash) {
    static final Owner NOBODY = new Owner(new byte[0], 0, 0);

    /** In a record: the length of its id, its slot and its hash. */
    static final int PLACE_BYTES = 1 + Short.BYTES + Integer.BYTES;

    /** The party must have been checked. */
    public static Owner of(Party party) {
        return of(StorageKeys.owner(party), party.getRoleCase().getNumber());
    }

    public static Owner of(byte[] key) {
        return of(key, Parties.roleOf(StorageKeys.subject(key)));
    }

    static Owner of(byte[] key, int role) {
        return new Owner(key, role, StorageKeys.shortHash(key));
    }

    /** The {@link StorageKeys#hash} of its key. */
    public long hash() {
        return StorageKeys.spread(shortHash);
    }

    static int idBytesAt(byte[] record, int place) {
        return Byte.toUnsignedInt(record[place]);
    }

    static Owner placedAt(byte[] record, int place, int role, int idAt) {
        byte[] key = Parties.keyWith(role, idBytesAt(record, place));
        key[0] = record[place + 1];
        key[1] = record[place + 2];
        int from = Parties.idAt(role);
        System.arraycopy(record, idAt, key, from, key.length - from);
        return new Owner(key, role, (int) Puts.INT.get(record, place + 1 + Short.BYTES));
    }

    void putPlace(byte[] record, int place) {
        record[place] = (byte) idBytes();
        record[place + 1] = key[0];
        record[place + 2] = key[1];
        Puts.INT.set(record, place + 1 + Short.BYTES, shortHash);
    }

    Span id() {
        return new Span(key, key.length - idBytes(), idBytes());
    }

    int idBytes() {
        return key.length - Parties.idAt(role);
    }

    /** As a {@link Party}, in the way of {@link Puts}. */
    int put(byte[] out, int at, int field) {
        int length = idBytes();
        int from = Puts.begin(out, Puts.begin(out, at, field, Puts.headBytes(length) + length), role, length);
        System.arraycopy(key, key.length - length, out, from, length);
        return from + length;
    }
}

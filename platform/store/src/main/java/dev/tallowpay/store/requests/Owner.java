package dev.tallowpay.store.requests;

import dev.tallowpay.rpc.wire.FieldWriter;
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

    Span id() {
        return Parties.idOf(StorageKeys.subject(key), role);
    }

    FieldWriter write(FieldWriter out, int field) {
        return out.begin(field).presentSpan(role, id()).end();
    }
}

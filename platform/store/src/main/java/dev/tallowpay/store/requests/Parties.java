package dev.tallowpay.store.requests;

import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.Puts;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.table.StorageKeys;
import java.util.stream.Stream;

/** Between a {@link Party} on the wire and its {@linkplain StorageKeys#owner key}, with no objects in between. */
public final class Parties {
    /** By the number of a party's field, from 1. */
    private static final Span[] PREFIXES = Stream.of(
                    Names.shopper(""), Names.merchant(""), Names.operator(""), Party.getDefaultInstance())
            .map(party -> Span.of(Names.subject(party)))
            .toArray(Span[]::new);

    /** Likewise, where the id begins in an owner's key. */
    private static final int[] IDS_AT = Stream.of(PREFIXES)
            .mapToInt(prefix -> StorageKeys.SUBJECT_AT + prefix.length())
            .toArray();

    /** Its prefix has just eight bytes. */
    private static final long SHOPPER_WORD = (long) Puts.LONG.get(PREFIXES[0].toByteArray(), 0);

    private Parties() {}

    static int idAt(int role) {
        return IDS_AT[role - 1];
    }

    /** An owner's key that still lacks its slot and its id. */
    static byte[] keyWith(int role, int idBytes) {
        byte[] key = new byte[idAt(role) + idBytes];
        key[StorageKeys.SUBJECT_AT - 1] = (byte) (key.length - StorageKeys.SUBJECT_AT);
        PREFIXES[role - 1].copyTo(key, StorageKeys.SUBJECT_AT);
        return key;
    }

    /** Of the party that is next. */
    static Owner ownerIn(Fields in) {
        int outer = in.enter();
        Owner owner = ownerOf(roleIn(in), in.text());
        in.leave(outer);
        return owner;
    }

    /** Checks the party that is next. */
    static Span idIn(Fields in) {
        int outer = in.enter();
        Span id = checked(roleIn(in), in.text());
        in.leave(outer);
        return id;
    }

    static Owner ownerOf(int role, Span id) {
        return Owner.of(StorageKeys.owner(PREFIXES[role - 1], checked(role, id)), role);
    }

    private static int roleIn(Fields party) {
        int role = 1;
        while (!party.has(role)) {
            Fields.check(++role <= PREFIXES.length);
        }
        return role;
    }

    static Span checked(int role, Span id) {
        InvalidRequest.unless(
                id.length() > 0
                        && PREFIXES[role - 1].length() + id.length() <= StoreLimits.OWNER_BYTES
                        && (role != Party.OTHER_FIELD_NUMBER || roleOf(id) == role),
                "an owner is empty, too long or misspelled");
        return id;
    }

    /** Of a serialized party that the store has taken. No bytes if there is none. */
    public static Span subjectOf(Span party) {
        FieldReader role = new FieldReader(party);
        return role.next() ? Span.join(PREFIXES[role.number() - 1], role.span()) : Span.EMPTY;
    }

    /** Throws {@link InvalidRequest} if it can be no owner. */
    public static byte[] keyOf(Party party) {
        Fields in = new Fields(Span.of(party.toByteArray()));
        Owner owner = ownerOf(roleIn(in), in.text());
        in.finish();
        return owner.key();
    }

    public static boolean isShopper(byte[] key) {
        return Byte.toUnsignedInt(key[StorageKeys.SUBJECT_AT - 1]) >= Long.BYTES
                && (long) Puts.LONG.get(key, StorageKeys.SUBJECT_AT) == SHOPPER_WORD;
    }

    /** Of the owner of a row, without its role. */
    public static Span idOf(byte[] key) {
        Span subject = StorageKeys.subject(key);
        return idOf(subject, roleOf(subject));
    }

    public static Span idOf(Span subject, int role) {
        return subject.skip(PREFIXES[role - 1].length());
    }

    /** The number of its field in a party. */
    public static int roleOf(Span subject) {
        int role = 1;
        while (!subject.startsWith(PREFIXES[role - 1])) {
            role++;
        }
        return role;
    }
}

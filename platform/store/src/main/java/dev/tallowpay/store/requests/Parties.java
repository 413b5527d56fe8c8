package dev.tallowpay.store.requests;

import static dev.tallowpay.store.requests.Fields.BYTES;
import static dev.tallowpay.store.requests.Fields.TAG;

import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.table.StorageKeys;
import java.util.Arrays;
import java.util.stream.Stream;

/** Between a {@link Party} on the wire and its {@linkplain StorageKeys#owner key}, with no objects in between. */
public final class Parties {
    /** By the number of a party's field, from 1. */
    private static final Span[] PREFIXES = Stream.of(
                    Names.shopper(""), Names.merchant(""), Names.operator(""), Party.getDefaultInstance())
            .map(party -> Span.of(Names.subject(party)))
            .toArray(Span[]::new);

    private Parties() {}

    /** Of the field that the reader stands on. */
    static byte[] keyIn(Fields in) {
        long outer = in.enter();
        byte[] key = keyOf(in);
        in.leave(outer);
        return key;
    }

    private static byte[] keyOf(Fields party) {
        if (!party.next() || party.tag() % TAG != BYTES || party.tag() < TAG || party.tag() / TAG > PREFIXES.length) {
            throw Fields.malformed();
        }
        byte[] key = keyOf(party.tag() / TAG, party.text());
        if (party.next()) {
            throw Fields.malformed();
        }
        return key;
    }

    static byte[] keyOf(int role, Span id) {
        byte[] prefix = PREFIXES[role - 1].array();
        byte[] subject = Arrays.copyOf(prefix, prefix.length + id.length());
        id.copyTo(subject, prefix.length);
        InvalidRequest.unless(
                id.length() > 0
                        && subject.length <= StoreLimits.OWNER_BYTES
                        && (role != Party.OTHER_FIELD_NUMBER || roleOf(Span.of(subject)) == role),
                "an owner is empty, too long or misspelled");
        return StorageKeys.owner(subject);
    }

    /** Of a serialized party that the store has taken. No bytes if there is none. */
    public static Span subjectOf(Span party) {
        FieldReader role = new FieldReader(party);
        return role.next() ? Span.join(PREFIXES[role.number() - 1], role.span()) : Span.EMPTY;
    }

    /** Throws {@link InvalidRequest} if it can be no owner. */
    public static byte[] keyOf(Party party) {
        return keyOf(new Fields(Span.of(party.toByteArray())));
    }

    public static boolean isShopper(byte[] key) {
        return StorageKeys.subject(key).startsWith(PREFIXES[0]);
    }

    /** Of the owner of a row, without its role. */
    public static Span idOf(byte[] key) {
        Span subject = StorageKeys.subject(key);
        return idOf(subject, roleOf(subject));
    }

    public static Span idOf(Span subject, int role) {
        return subject.skip(PREFIXES[role - 1].length());
    }

    public static FieldWriter write(FieldWriter out, int field, byte[] key) {
        Span subject = StorageKeys.subject(key);
        int role = roleOf(subject);
        return out.begin(field).presentSpan(role, idOf(subject, role)).end();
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

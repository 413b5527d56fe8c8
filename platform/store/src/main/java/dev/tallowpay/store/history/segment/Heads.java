package dev.tallowpay.store.history.segment;

/**
 * The bytes that begin an item and a key in a {@link PackedBlock}, and say which of these parts follow. A word in
 * italics is a {@linkplain WordTable name}, and a number without a size is a varint.
 *
 * <pre>
 * item  = head:1 [serial:12] time <i>party</i> [count] (<i>sku</i> price)* [<i>reference</i>] [key] [change] [transit] [more]
 *       | PLAIN_ENTRY length Entry | SETTLED_KEY length SettledKey
 * key   = head:1 text [fingerprint:16] text
 * text  = nothing | uuid:16 | base64url:12 | <i>any</i>
 * more  = kind held_change length fields-9-to-11 length fields-from-14
 * </pre>
 *
 * The number of a party is its role, that of a SKU its quantity, and that of a text its form. Signed numbers are zigzagged.
 */
final class Heads {
    /** These bits have the number of lines. If both are set, a count has the rest. */
    static final int LINES = 3;

    /** The change is what the lines cost, paid to a merchant or by anyone else. It needs a line. */
    static final int TOTAL = 1 << 2;

    static final int SERIAL = 1 << 3;
    static final int REFERENCE = 1 << 4;
    static final int KEY = 1 << 5;
    static final int TRANSIT = 1 << 6;
    static final int MORE = 1 << 7;

    static final int SETTLED_KEY = TOTAL;

    /** Of one that has no other form, as a plain block would have it. */
    static final int PLAIN_ENTRY = TOTAL | SERIAL;

    /** A key's head has so many bits for each of its own text and its request's id. */
    static final int TEXT_BITS = 2;

    static final int NO_TEXT = 0;
    static final int UUID = 1;
    static final int BASE64URL = 2;
    static final int ANY_TEXT = 3;

    static final int UUID_BYTES = 16;
    static final int BASE64URL_BYTES = 12;

    static final int FINGERPRINT = 1 << (2 * TEXT_BITS);
    static final int FINGERPRINT_BYTES = 16;

    private Heads() {}
}

package dev.tallowpay.store.api;

import dev.tallowpay.rpc.wire.Puts;
import java.util.Arrays;

/**
 * Works out the fingerprint that a gateway gives a short checkout without an offer, from the order that it became. A packed
 * block leaves out a fingerprint that this yields, so it must never change. It is for the thread that made it.
 *
 * <p>An order does not say what its checkout did with the cart. That is its <b>way</b>: nothing, clearing it, or removing
 * what was bought.
 */
public final class CheckoutFingerprints {
    public static final int BYTES = 16;
    public static final int NO_WAY = -1;

    /** The numbers of fields in domain.proto, which stored fingerprints have fixed. */
    private static final int CHECKOUT = 9;

    private static final int BASKET = 1;
    private static final int MERCHANT = 1;
    private static final int ITEMS = 2;
    private static final int SKU = 1;
    private static final int QUANTITY = 2;
    private static final int EXPECTED_TOTAL = 2;
    private static final int REFERENCE = 3;

    /** By way: no field, {@code clear_cart} and {@code clear_bought}. */
    private static final byte[][] CART_FIELDS = {{}, {0x20, 1}, {(byte) 0x90, 3, 1}};

    /** Every length then takes one byte. A longer checkout would gain little for more hashing. */
    private static final int MOST_BYTES = 126;

    private static final int BASKET_AT = 2;
    private static final int BASKET_CONTENTS_AT = 4;

    private final ShortSha256 sha256 = ShortSha256.ofThisThread();
    private final byte[] request = new byte[MOST_BYTES + 4 * Puts.HEAD_BYTES];
    private final byte[] hashed = new byte[request.length];
    private int size;

    /** Only for speed: no two ways yield the same. */
    private int likelyWay;

    /** Takes the merchant's id. Then add the items, and end. */
    public void begin(byte[] bytes, int from, int until) {
        size = BASKET_CONTENTS_AT;
        add(MERCHANT, bytes, from, until);
    }

    /** Takes its SKU. */
    public void addItem(byte[] bytes, int from, int until, int quantity) {
        int item = size;
        size += 2;
        add(SKU, bytes, from, until);
        if (size <= MOST_BYTES) {
            size = Puts.number(request, size, QUANTITY, Integer.toUnsignedLong(quantity));
            Puts.begin(request, item, ITEMS, (size - item - 2) & Byte.MAX_VALUE);
        }
    }

    /** Takes the reference. */
    public void end(long total, byte[] bytes, int from, int until) {
        if (size <= MOST_BYTES) {
            Puts.begin(request, BASKET_AT, BASKET, size - BASKET_CONTENTS_AT);
            size = Puts.number(request, size, EXPECTED_TOTAL, total);
            add(REFERENCE, bytes, from, until);
        }
    }

    /** The way that yields the fingerprint which lies there, or {@link #NO_WAY}. */
    public int wayOf(byte[] bytes, int at) {
        for (int tried = 0; tried < CART_FIELDS.length && size <= MOST_BYTES; tried++) {
            if (Arrays.equals(of(likelyWay), 0, BYTES, bytes, at, at + BYTES)) {
                return likelyWay;
            }
            likelyWay = (likelyWay + 1) % CART_FIELDS.length;
        }
        return NO_WAY;
    }

    /** It begins the result, until the next call. {@link #wayOf} must once have given that way for this checkout. */
    public byte[] of(int way) {
        byte[] cart = CART_FIELDS[way];
        System.arraycopy(request, 0, hashed, 0, size);
        for (int i = 0; i < cart.length; i++) {
            hashed[size + i] = cart[i];
        }
        Puts.begin(hashed, 0, CHECKOUT, size + cart.length - BASKET_AT);
        sha256.replace(hashed, size + cart.length);
        return hashed;
    }

    /** What does not fit is only counted. */
    private void add(int field, byte[] bytes, int from, int until) {
        int length = until - from;
        if (length > 0) {
            size += 2 + length;
            if (size <= MOST_BYTES) {
                System.arraycopy(bytes, from, request, Puts.begin(request, size - length - 2, field, length), length);
            }
        }
    }
}

package dev.tallowpay.domain;

/** The sizes of what callers may send. Lengths are in bytes of UTF-8; money is in minor units. */
public final class Limits {
    /** The id of a shopper, merchant or operator. */
    public static final int MAX_ID_BYTES = 128;

    public static final int MAX_SKU_BYTES = 128;
    public static final int MAX_ORDER_ID_BYTES = 149;
    public static final int MAX_KEY_BYTES = 255;
    public static final int MAX_REQUEST_ID_BYTES = 128;
    public static final int MAX_REFERENCE_BYTES = 128;

    /** In a basket or a cart. */
    public static final int MAX_LINES = 100;

    /** In an offer. */
    public static final int MAX_ADJUSTMENTS = 16;

    /** Of one line. */
    public static final long MAX_QUANTITY = 10_000;

    /** A price, total or other sum of money. The dearest basket, 10^18, still fits a long. */
    public static final long MAX_AMOUNT = 1_000_000_000_000L;

    public static final long MAX_STOCK = 1_000_000_000_000L;

    /** Thirty days. */
    public static final long MAX_HOLD_SECONDS = 2_592_000;

    public static final int DEFAULT_PAGE = 100;
    public static final int MAX_PAGE = 500;

    /** Spelled in 6,000 characters, it leaves room for the rest of a request's head. */
    public static final int MAX_FEED_CURSOR_BYTES = 4_496;

    private Limits() {}
}

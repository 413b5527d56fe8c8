package dev.tallowpay.store.api;

/** Bounds on what the store takes and gives. Replicas must agree on them, so they are not settings. */
public final class StoreLimits {
    /** The longest owner, in UTF-8 bytes. */
    public static final int OWNER_BYTES = 255;

    /** Totals and feeds are numbered from 0 to one less than this. */
    public static final int TOTALS_AND_FEEDS = 8;

    /** The largest transaction or query. */
    public static final int REQUEST_BYTES = 256 * 1024;

    /** The most reads in one query or branch. */
    public static final int READS = 1000;

    /** The most scans and pages among them. */
    public static final int PAGED_READS = 4;

    /** A scan, page or tail stops at this many items, whatever its own limit. */
    public static final int PAGE_ITEMS = 1000;

    /** A scan, page or tail stops once it holds this much. */
    public static final int PAGE_BYTES = 128 * 1024;

    /** With this many unacknowledged sends to one shard, transactions that send there are backlogged. */
    public static final long BACKLOG_SENDS = 1_000_000;

    /** A transfer's amount and floor are no further from zero, so that their sum cannot overflow. */
    public static final long AMOUNT = 1L << 61;

    private StoreLimits() {}
}

package dev.tallowpay.gateway;

import java.time.Duration;

/**
 * What one gateway lets its callers hold.
 *
 * @param connections open connections; at the limit, a new one replaces the one idle for longest
 * @param streams requests in progress on one HTTP/2 connection
 * @param bufferedBytes parts of bodies held for unfinished requests, over all connections
 * @param idle how long a connection may stay open with nothing in progress
 * @param slow how long a caller may take to send one request, or leave answers unread
 */
public record HttpLimits(int connections, int streams, int bufferedBytes, Duration idle, Duration slow) {
    public static final int BODY_BYTES = 32 * 1024;
    public static final int HEADER_BYTES = 8 * 1024;

    /** Requests in progress on one HTTP/1.1 connection. Later ones wait in the socket. */
    public static final int PIPELINE = 64;

    public static final HttpLimits DEFAULT =
            new HttpLimits(16_384, 4_096, 8 << 20, Duration.ofSeconds(120), Duration.ofSeconds(10));
}

package dev.tallowpay.gateway.http;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * What one gateway lets its callers hold.
 *
 * @param connections open connections; at the limit, a new one replaces the one idle for longest
 * @param streams requests in progress on one HTTP/2 connection
 * @param heldBytes unfinished requests and unread answers, over all connections; past the limit, the
 *     connection that holds most is dropped
 * @param idle how long a connection may stay open with nothing in progress
 * @param slow how long a caller may take to send one request, or leave answers unread
 * @param backlog how long input that a pause has held up is given to come over HTTP/1.1, which has no way to ask where it ends
 */
public record HttpLimits(int connections, int streams, long heldBytes, Duration idle, Duration slow, Duration backlog) {
    public static final int BODY_BYTES = 32 * 1024;
    public static final int HEADER_BYTES = 8 * 1024;

    /** Requests waiting their turn on one HTTP/1.1 connection. Later ones wait in the socket. */
    static final int PIPELINE = 64;

    static final int MAX_CONNECTIONS = 131_072;
    static final int SWEEPS_PER_SLOW_LIMIT = 10;

    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    private static final long OPEN_FILES =
            ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class).getMaxFileDescriptorCount();

    /** Kept from callers twice over: for the node's own links and files, and for connections that wait to be let in. */
    private static final long RESERVED_FILES =
            Math.clamp(OPEN_FILES / 4, OPEN_FILES / 16, Math.max(1_024, OPEN_FILES / 16));

    /** Callers' sockets, those that wait included. */
    static final long MAX_SOCKETS = OPEN_FILES - RESERVED_FILES;

    /** Sized so that callers cannot fill the heap: an idle HTTP/2 connection keeps 4 KiB of it, and can be made to keep 12. */
    public static final HttpLimits DEFAULT = new HttpLimits(
            (int) Math.min(Math.min(MAX_CONNECTIONS, HEAP_BYTES / (16 * 1024)), MAX_SOCKETS - RESERVED_FILES),
            4_096,
            Math.min(64 << 20, HEAP_BYTES / 8),
            Duration.ofSeconds(120),
            Duration.ofSeconds(10));

    public HttpLimits(int connections, int streams, long heldBytes, Duration idle, Duration slow) {
        this(connections, streams, heldBytes, idle, slow, Duration.ofSeconds(1));
    }

    /** One loop's part. Connections are counted over all loops, since they move between them. */
    HttpLimits sharedBy(int loops) {
        return new HttpLimits(connections, streams, heldBytes / loops, idle, slow, backlog);
    }

    Duration sweepPeriod() {
        return slow.dividedBy(SWEEPS_PER_SLOW_LIMIT);
    }
}

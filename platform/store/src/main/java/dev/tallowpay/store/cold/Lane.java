package dev.tallowpay.store.cold;

import dev.tallowpay.rpc.Flow;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** A class of cold work, with threads and a queue of its own, so that it cannot hold up another. */
public enum Lane {
    /** Checkouts and credits whose account or key is on disk, and the prices that they need. */
    PAYMENTS(16, 16_384, Duration.ofSeconds(2)),
    /** They share the checkouts' concurrency limit, so they are turned away before their wait looks like a stall. */
    REFUNDS(8, 1_024, Duration.ofMillis(100)),
    /** Balances, keys, carts and a feed's latest events. */
    LOOK_UPS(4, 1_024, Duration.ofMillis(200)),
    /** A page is hundreds of reads, and these few threads bound the CPU and the disk that all readers get. */
    PAGES(4, 256, Duration.ofSeconds(1)),
    /** The feed of all orders, apart from the pages of callers who wait. */
    FEED(4, 256, Duration.ofMillis(500)),

    /** Its threads wait for the network. A slow or dead archive holds up only those who need it. */
    ARCHIVE(32, 512, Duration.ofMillis(200)),
    /** Committed entries. A follower must keep up with all of the leader's lanes for writes together. */
    LOG(32, Integer.MAX_VALUE, Duration.ofDays(1));

    private final int threads;
    private final int queueLength;
    private final long patienceNanos;

    Lane(int threads, int queueLength, Duration patience) {
        this.threads = threads;
        this.queueLength = queueLength;
        this.patienceNanos = patience.toNanos();
    }

    public static Lane of(Flow flow, boolean write, List<Fetch> fetches) {
        if (fetches.stream().anyMatch(fetch -> fetch.kind() == Fetch.Kind.ARCHIVED)) {
            return ARCHIVE;
        }
        if (fetches.stream().anyMatch(fetch -> fetch.kind() == Fetch.Kind.FEED)) {
            return FEED;
        }
        if (fetches.stream().anyMatch(fetch -> fetch.kind() == Fetch.Kind.STATEMENT)) {
            return PAGES;
        }
        if (flow != Flow.PAYMENT && flow != Flow.SETTLEMENT && flow != Flow.PRICE_FEED) {
            return LOOK_UPS;
        }
        return write && fetches.stream().anyMatch(fetch -> fetch.kind() == Fetch.Kind.CREDITS) ? REFUNDS : PAYMENTS;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    int threads() {
        return threads;
    }

    /** Whether its threads keep to a quarter of the CPUs. They come in bursts, which would delay the loops. */
    boolean isBackground() {
        return this == PAGES || this == FEED || this == LOG;
    }

    /** One request leaves half of the threads to others. */
    int threadsForOne() {
        return this == LOG ? threads : threads / 2;
    }

    boolean takesMore(int queued, long oldestWaitNanos) {
        return queued < queueLength && oldestWaitNanos < patienceNanos;
    }
}

package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Send;
import dev.tallowpay.store.api.StoreLimits;
import java.util.ArrayList;
import java.util.List;

/**
 * The unacknowledged sends to one other shard. A send's position in the feed is its sequence number.
 *
 * <p>The lease is not replicated. Losing it, or giving it twice, only makes relays repeat work that
 * the destination then ignores.
 */
final class OutboxStream {
    private static final long UNKNOWN = -1;

    private final Feed feed;
    private long oldestTimeMillis = UNKNOWN;
    private long leasedThrough;
    private long leaseStartMillis;
    private long leaseEndMillis;

    OutboxStream(Feed feed) {
        this.feed = feed;
    }

    long lastSequence() {
        return feed.length();
    }

    long acknowledgedThrough() {
        return feed.trimmedThrough();
    }

    long backlog() {
        return lastSequence() - acknowledgedThrough();
    }

    long oldestAgeMillis(long nowMillis) {
        if (backlog() == 0) {
            return 0;
        }
        if (oldestTimeMillis == UNKNOWN) {
            ByteString oldest = feed.read(acknowledgedThrough(), 1).getFirst();
            oldestTimeMillis = Records.parse(Send.parser(), oldest).getLogTimeMillis();
        }
        return Math.max(0, nowMillis - oldestTimeMillis);
    }

    void add(ByteString send) {
        feed.append(send);
    }

    /** A new term resumes log time from the last entry, which may be long before a lease of an earlier term. */
    boolean isLeased(long nowMillis) {
        return acknowledgedThrough() < leasedThrough && leaseStartMillis <= nowMillis && nowMillis < leaseEndMillis;
    }

    List<ByteString> oldest(int pages) {
        List<ByteString> sends = new ArrayList<>();
        for (int page = 0; page < pages && sends.size() < backlog(); page++) {
            sends.addAll(feed.read(acknowledgedThrough() + sends.size(), StoreLimits.PAGE_ITEMS));
        }
        return sends;
    }

    /** The stream is leased until so many of its oldest sends are acknowledged, or the time is up. */
    void lease(int sends, long nowMillis, long millis) {
        leasedThrough = acknowledgedThrough() + sends;
        leaseStartMillis = nowMillis;
        leaseEndMillis = nowMillis + millis;
    }

    void acknowledge(long throughSequence) {
        feed.trim(throughSequence);
        oldestTimeMillis = UNKNOWN;
    }
}

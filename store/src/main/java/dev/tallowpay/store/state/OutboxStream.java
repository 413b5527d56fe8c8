package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Send;
import dev.tallowpay.store.api.StoreLimits;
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

    void add(Send send, long nowMillis) {
        feed.append(send.toBuilder().setLogTimeMillis(nowMillis).build().toByteString());
    }

    /** A new term resumes log time from the last entry, which may be long before a lease of an earlier term. */
    boolean isLeased(long nowMillis) {
        return acknowledgedThrough() < leasedThrough && leaseStartMillis <= nowMillis && nowMillis < leaseEndMillis;
    }

    /** The oldest page of sends. The stream is leased until they are acknowledged or the time is up. */
    List<ByteString> lease(long nowMillis, long millis) {
        List<ByteString> sends = feed.read(acknowledgedThrough(), StoreLimits.PAGE_ITEMS);
        leasedThrough = acknowledgedThrough() + sends.size();
        leaseStartMillis = nowMillis;
        leaseEndMillis = nowMillis + millis;
        return sends;
    }

    void acknowledge(long throughSequence) {
        feed.trim(throughSequence);
        oldestTimeMillis = UNKNOWN;
    }
}

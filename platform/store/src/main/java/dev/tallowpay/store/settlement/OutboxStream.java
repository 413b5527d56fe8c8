package dev.tallowpay.store.settlement;

import com.google.protobuf.ByteString;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.v4.Notice;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.table.Feed;
import dev.tallowpay.store.table.Records;
import java.util.ArrayList;
import java.util.List;

/**
 * The unacknowledged sends to one other shard. A send's position in the feed is its sequence number.
 *
 * <p>The lease is not replicated. Losing it, or giving it twice, only makes relays repeat work that
 * the destination then ignores.
 */
final class OutboxStream {

    private final Feed feed;

    /** Of the oldest send when it was last read, which has this sequence number. */
    private Notice oldest = Notice.getDefaultInstance();

    private long oldestSequence;
    private volatile long acknowledgedHint;
    private long leasedThrough;
    private long leaseStartMillis;
    private long leaseEndMillis;

    OutboxStream(Feed feed) {
        this.feed = feed;
        acknowledgedHint = feed.trimmedThrough();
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
        return backlog() == 0 ? 0 : Math.max(0, nowMillis - oldestNotice().getLogTimeMs());
    }

    /** In the group's time. Later sends are no earlier, unless they were passed on. */
    long oldestTimeMs() {
        if (backlog() == 0) {
            return Long.MAX_VALUE;
        }
        return oldestNotice().hasEntry()
                ? oldestNotice().getEntry().getTimeMs()
                : oldestNotice().getSentMs();
    }

    private Notice oldestNotice() {
        if (oldestSequence != acknowledgedThrough() + 1) {
            oldest = Records.parse(
                    Notice.parser(), feed.read(acknowledgedThrough(), 1).getFirst());
            oldestSequence = acknowledgedThrough() + 1;
        }
        return oldest;
    }

    /** For any thread: brings so many pages of the oldest sends into memory. */
    Fetch fetch(int pages) {
        return new Fetch(Fetch.Kind.RECORD, () -> feed.fetch(acknowledgedHint, pages, _ -> {}));
    }

    void add(Span send) {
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
        acknowledgedHint = acknowledgedThrough();
    }
}

package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.state.records.FeedRecord;
import dev.tallowpay.store.state.records.HeadRecord;
import java.util.ArrayList;
import java.util.List;

/** An owner's totals and the ends of its feeds, which share one stored row. */
final class Head {
    /** A busy feed is sealed at about the size of a block. */
    private static final int CHUNK_BYTES = 4096;

    /** The head is rewritten by every change, so it carries only this much of a feed to disk. */
    private static final int CARRIED_BYTES = 256;

    private final Table chunks;
    private final byte[] ownerKey;
    private final long[] totals = new long[StoreLimits.TOTALS_AND_FEEDS];
    private final List<Feed> feeds = new ArrayList<>();
    private int totalsPresent;
    private boolean changed;

    Head(Table chunks, byte[] ownerKey, HeadRecord stored) {
        this.chunks = chunks;
        this.ownerKey = ownerKey;
        this.totalsPresent = stored.getTotalsPresent();
        for (int i = 0; i < stored.getTotalsCount(); i++) {
            totals[i] = stored.getTotals(i);
        }
        stored.getFeedsList().forEach(this::addFeed);
    }

    long total(int number, long initial) {
        return (totalsPresent & (1 << number)) == 0 ? initial : totals[number];
    }

    void setTotal(int number, long value) {
        totals[number] = value;
        totalsPresent |= 1 << number;
        changed = true;
    }

    long feedLength(int number) {
        return number < feeds.size() ? feeds.get(number).length() : 0;
    }

    List<ByteString> readFeed(int number, long after, int limit) {
        return number < feeds.size() ? feeds.get(number).read(after, limit) : List.of();
    }

    void append(int number, ByteString entry) {
        while (feeds.size() <= number) {
            addFeed(FeedRecord.getDefaultInstance());
        }
        feeds.get(number).append(entry);
        changed = true;
    }

    void saveTo(Table heads) {
        if (!changed) {
            return;
        }
        HeadRecord.Builder record = HeadRecord.newBuilder().setTotalsPresent(totalsPresent);
        for (int i = 0; totalsPresent >>> i != 0; i++) {
            record.addTotals(totals[i]);
        }
        for (Feed feed : feeds) {
            feed.sealIfOver(CARRIED_BYTES);
            record.addFeeds(feed.toRecord());
        }
        heads.put(ownerKey, record.build().toByteArray());
    }

    private void addFeed(FeedRecord stored) {
        feeds.add(new Feed(chunks, StorageKeys.feed(ownerKey, feeds.size()), CHUNK_BYTES, stored));
    }
}

package dev.tallowpay.store.table;

import dev.tallowpay.store.api.v4.FeedRecord;
import java.util.ArrayList;
import java.util.List;

/** The feeds that belong to the shard itself. They stay in memory, and are saved when they have moved. */
public final class ShardFeeds {
    private static final int CHUNK_BYTES = 32 * 1024;

    /** For all feeds. Credits that are acknowledged in the usual time then never become rows. */
    private static final int HELD_BYTES = 4 << 20;

    private static final class Tracked {
        final byte[] key;
        final Feed feed;
        long savedProgress;

        Tracked(byte[] key, Feed feed) {
            this.key = key;
            this.feed = feed;
            this.savedProgress = progress();
        }

        /** Grows with every append and trim. */
        long progress() {
            return feed.length() + feed.trimmedThrough();
        }
    }

    private final Table table;
    private final List<Tracked> feeds = new ArrayList<>();

    public ShardFeeds(Table table) {
        this.table = table;
    }

    public Feed open(byte[] key) {
        byte[] stored = table.get(key);
        FeedRecord record =
                stored == null ? FeedRecord.getDefaultInstance() : Records.parse(FeedRecord.parser(), stored);
        Feed feed = new Feed(table, key, CHUNK_BYTES, record);
        feeds.add(new Tracked(key, feed));
        feeds.forEach(tracked -> tracked.feed.hold(HELD_BYTES / feeds.size()));
        return feed;
    }

    public void save() {
        for (Tracked tracked : feeds) {
            if (tracked.progress() != tracked.savedProgress) {
                table.put(tracked.key, tracked.feed.save().toByteArray());
                tracked.savedProgress = tracked.progress();
            }
        }
    }
}

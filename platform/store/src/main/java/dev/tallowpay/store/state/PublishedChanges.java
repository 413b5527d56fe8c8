package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Change;
import dev.tallowpay.store.api.Changes;
import dev.tallowpay.store.api.Row;
import dev.tallowpay.store.api.Tail;

/** The shard's recent published puts, for those who keep copies of rows. */
final class PublishedChanges {
    /** At least this many are kept, and fewer than twice as many. */
    static final int KEPT = 1 << 16;

    private final Feed feed;

    PublishedChanges(ShardFeeds feeds) {
        this.feed = feeds.open(StorageKeys.CHANGES);
    }

    long position() {
        return feed.length();
    }

    void add(String owner, Row row) {
        feed.append(Change.newBuilder().setOwner(owner).setRow(row).build().toByteString());
        if (feed.length() % KEPT == 0) {
            feed.trim(feed.length() - KEPT);
        }
    }

    Changes tail(Tail tail) {
        Changes.Builder changes = Changes.newBuilder();
        long after = tail.getAfter();
        if (!tail.hasAfter() || after < feed.trimmedThrough() || after > feed.length()) {
            return changes.setPosition(feed.length()).setReset(tail.hasAfter()).build();
        }
        for (ByteString entry : feed.read(after, tail.getLimit())) {
            changes.addChanges(Records.parse(Change.parser(), entry));
        }
        long position = after + changes.getChangesCount();
        return changes.setPosition(position).setMore(position < feed.length()).build();
    }
}

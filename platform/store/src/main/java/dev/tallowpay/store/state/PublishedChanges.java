package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Change;
import dev.tallowpay.store.api.Changes;
import dev.tallowpay.store.api.Row;
import dev.tallowpay.store.api.Tail;
import java.util.OptionalLong;

/** The shard's recent published puts, for those who keep copies of rows. */
final class PublishedChanges {
    /** At least this many are kept, and fewer than twice as many. */
    static final int KEPT = 1 << 16;

    private final Feed feed;

    /** Stands for the log entry that is being applied. */
    private long entry;

    /** Empty until it is first needed after a start. */
    private OptionalLong lastMark = OptionalLong.empty();

    PublishedChanges(ShardFeeds feeds) {
        this.feed = feeds.open(StorageKeys.CHANGES);
    }

    long position() {
        return feed.length();
    }

    void beginEntry(long index, long term, long logTimeMillis) {
        entry = mix(mix(index, term), logTimeMillis);
    }

    private static long mix(long hash, long more) {
        return (Long.rotateLeft(hash, Integer.SIZE) + more) * 0x9E3779B97F4A7C15L;
    }

    /** Of the last change; 0 if there is none, or release 0.4.0 stored it. */
    long mark() {
        if (lastMark.isEmpty()) {
            lastMark = OptionalLong.of(storedMark(feed.length()));
        }
        return lastMark.getAsLong();
    }

    private long markAt(long position) {
        return position == feed.length() ? mark() : storedMark(position);
    }

    private long storedMark(long position) {
        return position <= feed.trimmedThrough()
                ? 0
                : Records.parse(Change.parser(), feed.read(position - 1, 1).getFirst())
                        .getMark();
    }

    void add(String owner, Row row) {
        Change.Builder change = Change.newBuilder().setOwner(owner).setRow(row);
        long mark = mix(entry, StorageKeys.shortHash(change.build().toByteArray())) | 1;
        feed.append(change.setMark(mark).build().toByteString());
        lastMark = OptionalLong.of(mark);
        if (feed.length() % KEPT == 0) {
            feed.trim(feed.length() - KEPT);
        }
    }

    Changes tail(Tail tail) {
        Changes.Builder changes = after(tail);
        return (tail.hasMark() ? changes.setMark(markAt(changes.getPosition())) : changes).build();
    }

    private boolean isOfAnotherHistory(Tail tail) {
        long own = tail.getMark() == 0 ? 0 : markAt(tail.getAfter());
        return own != 0 && own != tail.getMark();
    }

    private Changes.Builder after(Tail tail) {
        Changes.Builder changes = Changes.newBuilder();
        long after = tail.getAfter();
        if (!tail.hasAfter() || after < feed.trimmedThrough() || after > feed.length() || isOfAnotherHistory(tail)) {
            return changes.setPosition(feed.length()).setReset(tail.hasAfter());
        }
        for (ByteString stored : feed.read(after, tail.getLimit())) {
            Change change = Records.parse(Change.parser(), stored);
            changes.addChanges(
                    tail.hasMark() ? change : change.toBuilder().clearMark().build());
        }
        long position = after + changes.getChangesCount();
        return changes.setPosition(position).setMore(position < feed.length());
    }
}

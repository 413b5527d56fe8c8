package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Row;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.state.records.FeedRecord;
import dev.tallowpay.store.state.records.HeadRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One owner's data in the table, as of its stored head and the changes made since. The head is one record with all that a
 * typical transaction needs: totals, the ends of feeds, a filter of keys, and rows while they are few. So a cart edit reads
 * one record and writes two, the head and its key. Of total 0 and feed 0 it has only what format 1 wrote.
 */
final class Head {
    /** A busy feed is sealed at about the size of a block. */
    private static final int CHUNK_BYTES = 4096;

    /** Every change rewrites the head, so it takes only this much of a feed to disk. */
    private static final int CARRIED_BYTES = 256;

    private static final int PACKED_ROWS_BYTES = 1024;
    /**
     * For an owner that deletes rows. Each that is deleted outside the head slows every scan until the largest merge,
     * so the fullest cart must fit.
     */
    private static final int CHANGING_ROWS_BYTES = 32 * 1024;

    private final Table table;
    private final byte[] key;
    private final HeadRecord stored;
    private final long[] totals = new long[StoreLimits.TOTALS_AND_FEEDS];
    private final List<Feed> feeds = new ArrayList<>(1);
    private int totalsPresent;
    private ByteString keyFilter;

    /** Null until first used. */
    private @Nullable Rows rows;

    private boolean deletesRows;
    private boolean changed;

    Head(Table table, byte[] key, HeadRecord stored) {
        this.table = table;
        this.key = key;
        this.stored = stored;
        this.totalsPresent = stored.getTotalsPresent();
        this.deletesRows = stored.getDeletesRows();
        this.keyFilter = stored.getKeyFilter();
        for (int i = 0; i < stored.getTotalsCount(); i++) {
            totals[i] = stored.getTotals(i);
        }
        for (int i = 0; i < stored.getFeedsCount(); i++) {
            addFeed(stored.getFeeds(i));
        }
    }

    OptionalLong total(int number) {
        return (totalsPresent & (1 << number)) == 0 ? OptionalLong.empty() : OptionalLong.of(totals[number]);
    }

    void setTotal(int number, long value) {
        totals[number] = value;
        totalsPresent |= 1 << number;
        changed = true;
    }

    long feedLength(int number) {
        return number < feeds.size() ? feeds.get(number).length() : 0;
    }

    void fill(Page<ByteString> page, int feed, long after) {
        if (feed < feeds.size()) {
            feeds.get(feed).fill(page, after);
        }
    }

    void append(int number, ByteString entry) {
        while (feeds.size() <= number) {
            addFeed(FeedRecord.getDefaultInstance());
        }
        feeds.get(number).append(entry);
        changed = true;
    }

    @Nullable
    Row row(String name) {
        return rows().get(name);
    }

    void scan(String prefix, String after, Predicate<Row> visitor) {
        rows().scan(prefix, after, visitor);
    }

    void put(Row row) {
        rows().put(row);
        if (rows instanceof PackedRows packed) {
            changed = true;
            if (packed.sizeBytes() > (deletesRows ? CHANGING_ROWS_BYTES : PACKED_ROWS_BYTES)) {
                rows = new SeparateRows(table, key);
                packed.copyTo(rows);
            }
        }
    }

    void delete(String name) {
        if (!deletesRows && rows() instanceof SeparateRows separate) {
            takeBack(separate);
        }
        rows().delete(name);
        changed |= !deletesRows || rows instanceof PackedRows;
        deletesRows = true;
    }

    private void takeBack(SeparateRows separate) {
        PackedRows packed = new PackedRows(ByteString.EMPTY);
        separate.scan("", "", row -> {
            packed.put(row);
            return packed.sizeBytes() <= CHANGING_ROWS_BYTES;
        });
        if (packed.sizeBytes() <= CHANGING_ROWS_BYTES) {
            packed.scan("", "", row -> {
                separate.delete(row.getName());
                return true;
            });
            rows = packed;
        }
    }

    boolean mayHaveKey(byte[] onceKey) {
        return KeyFilter.mayContain(keyFilter, onceKey);
    }

    void noteKey(byte[] onceKey) {
        keyFilter = KeyFilter.with(keyFilter, onceKey);
        changed = true;
    }

    boolean isNew() {
        return stored.getSerializedSize() == 0;
    }

    boolean isChanged() {
        return changed;
    }

    /** Seals what the head should not carry, and returns the head. */
    HeadRecord toRecord() {
        HeadRecord.Builder record = HeadRecord.newBuilder()
                .setTotalsPresent(totalsPresent)
                .setKeyFilter(keyFilter)
                .setDeletesRows(deletesRows);
        for (int i = 0; totalsPresent >>> i != 0; i++) {
            record.addTotals(totals[i]);
        }
        for (Feed feed : feeds) {
            feed.sealIfOver(CARRIED_BYTES);
            record.addFeeds(feed.toRecord());
        }
        if (rows == null) {
            record.setRows(stored.getRows()).setRowsMovedOut(stored.getRowsMovedOut());
        } else if (rows instanceof PackedRows packed) {
            record.setRows(packed.toBytes());
        } else {
            record.setRowsMovedOut(true);
        }
        return record.build();
    }

    private Rows rows() {
        if (rows == null) {
            rows = stored.getRowsMovedOut() ? new SeparateRows(table, key) : new PackedRows(stored.getRows());
        }
        return rows;
    }

    private void addFeed(FeedRecord record) {
        feeds.add(new Feed(table, StorageKeys.feed(key, feeds.size()), CHUNK_BYTES, record));
    }
}

package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Counter;
import dev.tallowpay.store.api.Row;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.Transfers;
import dev.tallowpay.store.state.records.FeedRecord;
import dev.tallowpay.store.state.records.HeadRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One owner's data, as of its head and the changes made since. The head is one stored record with all
 * that a typical transaction needs: totals, the ends of feeds, a filter of keys, and rows while they
 * are few. So a cart edit reads one record and writes two, the head and its key.
 *
 * <p>Total 0 and feed 0 are the owner's {@link Account}. The head has only what format 1 wrote of them.
 */
final class Owner {
    /** A busy feed is sealed at about the size of a block. */
    private static final int CHUNK_BYTES = 4096;

    /** Every change rewrites the head, so it takes only this much of a feed to disk. */
    private static final int CARRIED_BYTES = 256;

    private static final int PACKED_ROWS_BYTES = 1024;

    private final Table table;
    private final Accounts accounts;
    private final Statements statements;
    private final String name;
    private final byte[] key;
    private final HeadRecord stored;
    private final long[] totals = new long[StoreLimits.TOTALS_AND_FEEDS];
    private final List<Feed> feeds = new ArrayList<>(1);
    private int totalsPresent;
    private ByteString keyFilter;

    /** Null until first used. */
    private @Nullable Rows rows;

    private boolean changed;

    Owner(Table table, Accounts accounts, Statements statements, String name, byte[] key, HeadRecord stored) {
        this.accounts = accounts;
        this.statements = statements;
        this.table = table;
        this.name = name;
        this.key = key;
        this.stored = stored;
        this.totalsPresent = stored.getTotalsPresent();
        this.keyFilter = stored.getKeyFilter();
        for (int i = 0; i < stored.getTotalsCount(); i++) {
            totals[i] = stored.getTotals(i);
        }
        for (int i = 0; i < stored.getFeedsCount(); i++) {
            addFeed(stored.getFeeds(i));
        }
    }

    String name() {
        return name;
    }

    byte[] key() {
        return key;
    }

    long count(Counter counter) {
        if (counter.hasTotal() && counter.getTotal() == Transfers.ACCOUNT) {
            Account account = account();
            return account.hasBalance() ? account.balance() : initial(counter);
        }
        if (counter.hasTotal()) {
            return (totalsPresent & (1 << counter.getTotal())) == 0 ? initial(counter) : totals[counter.getTotal()];
        }
        Row row = row(counter.getRow());
        return row == null ? initial(counter) : row.getNumber();
    }

    long initial(Counter counter) {
        FlatCredit credit = counter.getInitialCredit().isEmpty()
                ? null
                : accounts.creditTo(key, counter.getInitialCreditBytes().toByteArray());
        return credit == null ? counter.getInitial() : credit.amount();
    }

    void setTotal(int number, long value) {
        if (number == Transfers.ACCOUNT) {
            accounts.setBalance(account(), value);
            return;
        }
        totals[number] = value;
        totalsPresent |= 1 << number;
        changed = true;
    }

    long feedLength(int number) {
        return number == Transfers.ACCOUNT ? account().length() : lengthInHead(number);
    }

    private long lengthInHead(int number) {
        return number < feeds.size() ? feeds.get(number).length() : 0;
    }

    List<ByteString> readFeed(int number, long after, int limit) {
        Page<ByteString> page = new Page<>(limit);
        if (number < feeds.size()) {
            feeds.get(number).fill(page, after);
        }
        if (number == Transfers.ACCOUNT && after >= 0) {
            statements.fill(page, account(), Math.max(after, lengthInHead(number)));
        }
        return page.items();
    }

    void append(int number, ByteString entry) {
        if (number == Transfers.ACCOUNT) {
            accounts.append(account(), entry);
            return;
        }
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
            if (packed.sizeBytes() > PACKED_ROWS_BYTES) {
                rows = new SeparateRows(table, key);
                packed.copyTo(rows);
            }
        }
    }

    void delete(String name) {
        rows().delete(name);
        changed |= rows instanceof PackedRows;
    }

    boolean mayHaveKey(byte[] onceKey) {
        return KeyFilter.mayContain(keyFilter, onceKey);
    }

    void noteKey(byte[] onceKey) {
        keyFilter = KeyFilter.with(keyFilter, onceKey);
        changed = true;
    }

    boolean isChanged() {
        return changed;
    }

    /** Seals what the head should not carry, and returns the head. */
    HeadRecord toRecord() {
        HeadRecord.Builder record =
                HeadRecord.newBuilder().setTotalsPresent(totalsPresent).setKeyFilter(keyFilter);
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

    private Account account() {
        return accounts.find(key);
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

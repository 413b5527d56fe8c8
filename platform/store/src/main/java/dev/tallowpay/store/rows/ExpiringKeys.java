package dev.tallowpay.store.rows;

import com.google.protobuf.ByteString;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.v4.Applied;
import dev.tallowpay.store.api.v4.ExpiringKeyRecord;
import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.api.v4.SettledKey;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.table.Feed;
import dev.tallowpay.store.table.Records;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.ShardFeeds;
import dev.tallowpay.store.table.StorageKeys;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The keys of applied edits, which are rows for a day of the log's time. Each owner has a filter of its own, for when
 * the shard's has filled.
 *
 * <p>A long result is stored once for each owner and content, so an edit that changes nothing stores only a digest. It
 * lies after a record that expires like a key, and that each use renews.
 */
public final class ExpiringKeys {
    public static final long RETENTION_MILLIS = Duration.ofHours(24).toMillis();

    /** Shorter results cost less than sharing them would. */
    private static final int LEAST_SHARED_BYTES = 256;

    private static final int DIGEST_BYTES = 32;
    private static final int PAGES_PER_TICK = 4;

    private final FieldWriter writer = new FieldWriter();
    private final Rows rows;
    private final GroupRecord.Builder group;

    /** Each entry is a due time and a row's key. */
    private final Feed queue;

    /** No key is due before this. It only saves reading the queue, so replicas need not agree on it. */
    private long nextDueMillis;

    public ExpiringKeys(Rows rows, ShardFeeds feeds, GroupRecord.Builder group) {
        this.rows = rows;
        this.group = group;
        queue = feeds.open(StorageKeys.EXPIRIES);
    }

    public static byte[] rowOf(byte[] owner, byte[] serial) {
        return StorageKeys.row(owner, RowKind.EXPIRING_KEY, Span.of(serial));
    }

    public @Nullable SettledKey find(byte[] owner, byte[] serial) {
        byte[] key = rowOf(owner, serial);
        if (!rows.mayExist(key)
                || !KeyFilter.mayContain(Edits.of(rows.get(editsOf(owner))).keyFilter(), key)) {
            return null;
        }
        ExpiringKeyRecord record = rows.get(ExpiringKeyRecord.parser(), key);
        if (record.getSharedResult().isEmpty()) {
            return record.hasSettled() ? record.getSettled() : null;
        }
        // After a move the result may go a moment before its key, which is then over a day old too.
        byte[] result = rows.get(resultOf(owner, record));
        return result.length == 0
                ? null
                : record.getSettled().toBuilder()
                        .mergeFrom(Records.parse(ExpiringKeyRecord.parser(), result)
                                .getSettled())
                        .build();
    }

    /** For any thread: brings what {@link #find} reads into memory. */
    public void fetch(byte[] owner, byte[] serial) {
        byte[] key = rowOf(owner, serial);
        if (KeyFilter.mayContain(Edits.of(rows.fetch(editsOf(owner))).keyFilter(), key)) {
            ExpiringKeyRecord record = Records.parse(ExpiringKeyRecord.parser(), rows.fetch(key));
            if (!record.getSharedResult().isEmpty()) {
                rows.fetch(resultOf(owner, record));
            }
        }
    }

    public void add(byte[] owner, byte[] serial, SettledKey settled) {
        byte[] key = rowOf(owner, serial);
        byte[] row = editsOf(owner);
        Edits edits = Edits.of(rows.get(row));
        rows.put(row, new Edits(edits.cart(), KeyFilter.with(edits.keyFilter(), key)).toRow(writer));
        ExpiringKeyRecord.Builder record = ExpiringKeyRecord.newBuilder().setSettled(settled);
        if (settled.getApplied().getSerializedSize() >= LEAST_SHARED_BYTES) {
            record.setSharedResult(share(owner, settled.getApplied()))
                    .getSettledBuilder()
                    .clearApplied();
        }
        keep(key, record);
    }

    /** Stores a row that a move brings. It is kept for a whole day more, in this shard's time. */
    public void adopt(byte[] key, byte[] value) {
        ExpiringKeyRecord record = Records.parse(ExpiringKeyRecord.parser(), value);
        if (record.getDueLogTimeMs() == 0) {
            rows.put(key, value);
        } else {
            keep(key, record.toBuilder());
            group.setExpiriesCheckedThrough(queue.length());
        }
    }

    /** Forgets some of the keys that are due, so that no log entry takes long. Returns whether more may be.
     *
     * @param isArriving such a row is kept for another day, since its source counts on its being here
     */
    public boolean forgetDue(Predicate<byte[]> isArriving) {
        for (int page = 0; page < PAGES_PER_TICK && isDueBy(group.getLogTimeMs()); page++) {
            forgetPage(isArriving);
        }
        return isDueBy(group.getLogTimeMs());
    }

    /** What {@link #forgetDue} would read by this time. */
    public List<Fetch> fetchesUntil(long logTimeMillis) {
        long after = queue.trimmedThrough();
        boolean checked = after < group.getExpiriesCheckedThrough();
        Consumer<List<ByteString>> fetchRows = entries -> entries.stream()
                .map(ExpiringKeys::keyIn)
                .filter(key -> checked || isOfAResult(key))
                .forEach(rows::fetch);
        return isDueBy(logTimeMillis) && after < queue.length()
                ? List.of(new Fetch(Fetch.Kind.RECORD, () -> queue.fetch(after, PAGES_PER_TICK, fetchRows)))
                : List.of();
    }

    private boolean isDueBy(long logTimeMillis) {
        return nextDueMillis <= logTimeMillis;
    }

    private void forgetPage(Predicate<byte[]> isArriving) {
        long through = queue.trimmedThrough();
        List<ByteString> oldest = queue.read(through, StoreLimits.PAGE_ITEMS);
        nextDueMillis = oldest.isEmpty() ? Long.MAX_VALUE : 0;
        for (ByteString entry : oldest) {
            long dueMillis = entry.asReadOnlyByteBuffer().getLong();
            if (dueMillis > group.getLogTimeMs()) {
                nextDueMillis = dueMillis;
                break;
            }
            forget(keyIn(entry), dueMillis, ++through <= group.getExpiriesCheckedThrough(), isArriving);
        }
        queue.trim(through);
    }

    private void forget(byte[] key, long dueMillis, boolean mayHaveMoved, Predicate<byte[]> isArriving) {
        if ((mayHaveMoved || isOfAResult(key))
                && rows.get(ExpiringKeyRecord.parser(), key).getDueLogTimeMs() != dueMillis) {
            return;
        }
        if (mayHaveMoved && isArriving.test(key)) {
            adopt(key, rows.get(key));
            return;
        }
        rows.delete(key);
        if (isOfAResult(key)) {
            rows.delete(StorageKeys.successor(key));
        }
    }

    private void keep(byte[] key, ExpiringKeyRecord.Builder record) {
        long dueMillis = group.getLogTimeMs() + RETENTION_MILLIS;
        rows.put(key, record.setDueLogTimeMs(dueMillis).build().toByteArray());
        queue.append(Span.of(ByteBuffer.allocate(Long.BYTES + key.length)
                .putLong(dueMillis)
                .put(key)
                .array()));
        nextDueMillis = Math.min(nextDueMillis, dueMillis);
    }

    private ByteString share(byte[] owner, Applied result) {
        byte[] bytes = ExpiringKeyRecord.newBuilder()
                .setSettled(SettledKey.newBuilder().setApplied(result))
                .build()
                .toByteArray();
        byte[] digest = Names.newSha256().digest(bytes);
        byte[] key = rowOf(owner, digest);
        if (rows.get(key).length == 0) {
            rows.put(StorageKeys.successor(key), bytes);
        }
        keep(key, ExpiringKeyRecord.newBuilder());
        return ByteString.copyFrom(digest);
    }

    private static boolean isOfAResult(byte[] key) {
        return key.length == StorageKeys.ownerOf(key).length + DIGEST_BYTES;
    }

    private static byte[] resultOf(byte[] owner, ExpiringKeyRecord record) {
        return StorageKeys.successor(rowOf(owner, record.getSharedResult().toByteArray()));
    }

    private static byte[] editsOf(byte[] owner) {
        return StorageKeys.row(owner, RowKind.EDITS);
    }

    private static byte[] keyIn(ByteString entry) {
        return entry.substring(Long.BYTES).toByteArray();
    }
}

package dev.tallowpay.store.state;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tallowpay.files.Folders;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.api.v4.HoldingsRecord;
import dev.tallowpay.store.digest.Scan;
import dev.tallowpay.store.digest.Sums;
import dev.tallowpay.store.digest.wire.Digest;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.moves.Holdings;
import dev.tallowpay.store.moves.Imports;
import dev.tallowpay.store.moves.ShardId;
import dev.tallowpay.store.recent.PartFiles;
import dev.tallowpay.store.requests.Step;
import dev.tallowpay.store.settlement.Link;
import dev.tallowpay.store.settlement.Links;
import dev.tallowpay.store.table.Database;
import dev.tallowpay.store.table.Feed;
import dev.tallowpay.store.table.MemoryBudget;
import dev.tallowpay.store.table.Records;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.ShardFeeds;
import dev.tallowpay.store.table.StorageKeys;
import dev.tallowpay.store.table.Table;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Reads back the table and the open segment that a flush has left on disk, for its digests. Sealed history counts by the sum in the group's record. */
record ContentsScan(ShardId id, Path checkpoint) implements Scan {
    private static final MemoryBudget MEMORY = MemoryBudget.forHeap(32 << 20);

    /** The group's rows that count in another way, and the hashes, of which each replica has its own. */
    private static final List<Span> LEFT_OUT = Stream.of(
                    StorageKeys.SHARD,
                    StorageKeys.CHANGES,
                    StorageKeys.EXPIRIES,
                    StorageKeys.OUTBOXES,
                    StorageKeys.DUE_HOLDS,
                    StorageKeys.KEY_HASHES)
            .map(Span::of)
            .toList();

    /** On the flushing thread, between two flushes. */
    static ContentsScan hold(ShardId id, Database database, Path live, Path checkpoint) throws IOException {
        ContentsScan scan = new ContentsScan(id, checkpoint);
        try {
            Folders.create(checkpoint.resolve("..").normalize());
            database.checkpoint(checkpoint);
            byte[] record = requireNonNullElse(database.get(StorageKeys.SHARD), new byte[0]);
            for (String part : GroupRecord.parseFrom(record).getOpenPartsList()) {
                Files.createLink(checkpoint.resolve(part), live.resolve(part));
            }
            return scan;
        } catch (IOException e) {
            scan.close();
            throw e;
        }
    }

    @Override
    public List<Digest> run(Runnable step) throws IOException {
        step.run();
        Sums sums = new Sums();
        try (Arena memory = Arena.ofConfined();
                Database database = Database.openReadOnly(checkpoint, MEMORY)) {
            Table table = new Table(database, memory);
            GroupRecord record = Format.check(table, id);
            sums.add(
                    Digest.Part.FEEDS,
                    StorageKeys.chunk(StorageKeys.SHARD, record.getOpenSegment()),
                    record.getHistorySum(),
                    PartFiles.digest(record.getOpenPartsList().stream()
                            .map(checkpoint::resolve)
                            .toList()));
            addSettlement(sums, table, record, step);
            if (record.getFormat() >= KnownCommands.REPLAY_FORMAT) {
                addGroup(sums, table, record, step);
            }
            List<byte[]> buckets = new ArrayList<>(StorageKeys.bucketsOf(RowKind.values()));
            buckets.add(StorageKeys.DUE_HOLDS);
            database.scanUncached(buckets, (key, value) -> {
                step.run();
                sums.add(partOf(key), key, 0, UnsafeByteOperations.unsafeWrap(value));
                return true;
            });
            return sums.at(record.getAppliedIndex(), record.getAppliedTerm());
        }
    }

    @Override
    public void close() throws IOException {
        Folders.delete(checkpoint);
    }

    private static Digest.Part partOf(byte[] key) {
        return switch (StorageKeys.kind(key)) {
            case ACCOUNT -> Digest.Part.BALANCES;
            case EXPIRING_KEY -> Digest.Part.KEYS;
            default -> Digest.Part.ROWS;
        };
    }

    private void addSettlement(Sums sums, Table table, GroupRecord record, Runnable step) {
        Digest.Part part = Digest.Part.SETTLEMENT;
        Holdings holdings = new Holdings(id, table, new Step(record.toBuilder()));
        ShardFeeds feeds = new ShardFeeds(table);
        Links links = new Links(holdings, table, record.getAppliedTerm());
        sums.add(part, StorageKeys.chunk(StorageKeys.SHARD, record.getTimeMs()), record.getLogTimeMs());
        sums.add(part, StorageKeys.CHANGES, feeds.open(StorageKeys.CHANGES).length());
        sums.add(
                part,
                StorageKeys.HOLDINGS,
                record.getPassedOn(),
                Records.parse(HoldingsRecord.parser(), table, StorageKeys.HOLDINGS)
                        .toByteString());
        for (int other = 0; other < holdings.shards(); other++) {
            Link link = links.with(other);
            sums.add(
                    part,
                    StorageKeys.link(other),
                    link.sent().sequence(),
                    link.recollection().toByteString(),
                    Imports.latestFrom(other, table).toByteString());
            addFeed(sums, part, StorageKeys.outbox(other), feeds, step);
        }
    }

    /** Whatever is not left out here counts, so new state needs no line of its own. */
    private static void addGroup(Sums sums, Table table, GroupRecord record, Runnable step) {
        Digest.Part part = Digest.Part.GROUP;
        GroupRecord shared = record.toBuilder()
                .clearHistorySum()
                .clearHistory()
                .clearOpenParts()
                .clearSealedParts()
                .clearRowHashes()
                .build();
        sums.add(part, StorageKeys.SHARD, 0, shared.toByteString());
        ShardFeeds feeds = new ShardFeeds(table);
        addFeed(sums, part, StorageKeys.CHANGES, feeds, step);
        addFeed(sums, part, StorageKeys.EXPIRIES, feeds, step);
        table.database().scanUncached(StorageKeys.bucketsOf(Placement.SLOTS), (key, value) -> {
            step.run();
            if (LEFT_OUT.stream().noneMatch(prefix -> Span.of(key).startsWith(prefix))) {
                sums.add(part, key, 0, UnsafeByteOperations.unsafeWrap(value));
            }
            return true;
        });
    }

    /** Replicas cut a feed into chunks at different places, so it counts by its entries. */
    private static void addFeed(Sums sums, Digest.Part part, byte[] key, ShardFeeds feeds, Runnable step) {
        Feed feed = feeds.open(key);
        for (long position = feed.trimmedThrough(); position < feed.length(); ) {
            List<ByteString> entries = feed.read(position, StoreLimits.PAGE_ITEMS);
            for (ByteString entry : entries) {
                step.run();
                sums.add(part, key, ++position, entry);
            }
            if (entries.isEmpty()) {
                break;
            }
        }
    }
}

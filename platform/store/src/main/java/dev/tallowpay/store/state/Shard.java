package dev.tallowpay.store.state;

import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.commands.Commands;
import dev.tallowpay.store.commands.Parts;
import dev.tallowpay.store.feed.FeedPages;
import dev.tallowpay.store.moves.ShardId;
import dev.tallowpay.store.queries.Queries;
import java.time.Duration;
import java.util.List;

/** A shard's contents, and where they stand in the log. */
final class Shard implements AutoCloseable {
    private final Storage storage;
    private final GroupRecord.Builder record;
    private final Parts parts;
    private final Commands commands;
    private final FeedPages feed;
    private final Queries queries;
    private final EntryChecksums checksums;
    private final LeaderSearch search;

    Shard(ShardId id, Storage storage) {
        this.storage = storage;
        record = storage.record();
        parts = new Parts(id, record, storage.table(), storage.rows(), storage.history(), storage.recent());
        commands = new Commands(parts);
        checksums = new EntryChecksums(storage.table(), record.getAppliedIndex());
        feed = new FeedPages(parts, storage.recent(), record, checksums::forAQuery);
        queries = new Queries(parts, storage.table(), record, feed);
        search = new LeaderSearch(parts, storage.recent(), record);
    }

    LeaderSearch search() {
        return search;
    }

    EntryChecksums checksums() {
        return checksums;
    }

    Storage storage() {
        return storage;
    }

    Parts parts() {
        return parts;
    }

    Queries queries() {
        return queries;
    }

    Duration tickAfter() {
        return feed.awaitsATick() ? Duration.ZERO : parts.upkeep.tickAfter();
    }

    long appliedIndex() {
        return record.getAppliedIndex();
    }

    boolean appliedAWrite() {
        return commands.appliedAWrite();
    }

    /** @param between run before every few commands. It must change no answer */
    List<byte[]> apply(LogEntry entry, boolean answer, Runnable between) {
        if (entry.index() <= appliedIndex() || entry.logTimeMillis() < record.getLogTimeMs()) {
            throw new IllegalArgumentException("entry %s at %s ms does not follow entry %s at %s ms"
                    .formatted(entry.index(), entry.logTimeMillis(), appliedIndex(), record.getLogTimeMs()));
        }
        record.setAppliedIndex(entry.index())
                .setAppliedTerm(entry.term())
                .setLogTimeMs(entry.logTimeMillis())
                .setTimeMs(entry.timeAfter(record.getTimeMs()));
        parts.step.setClock(entry.clockMillis() - entry.aheadMillis());
        checksums.add(entry.index(), entry.checksum());
        parts.links.beginEntry(entry.term());
        parts.published.beginEntry(entry.index(), entry.term(), entry.logTimeMillis());
        parts.moves.departures().beginEntry(entry.term());
        parts.step.beginEntry(entry.checksum());
        parts.past.beginEntry();
        List<byte[]> answers = commands.run(entry.commands(), entry.checkouts(), answer, between);
        parts.past.endEntry();
        if (answer) {
            storage.recent().readyForReads();
        }
        storage.recent().trim();
        storage.recent().sealIfDue();
        parts.effects.endEntry(entry.index(), entry.term());
        return answers;
    }

    Storage.Flush beginFlush(boolean asRows) {
        parts.save();
        checksums.save();
        return storage.beginFlush(asRows);
    }

    @Override
    public void close() {
        parts.moves.departures().close();
        storage.history().close();
    }
}

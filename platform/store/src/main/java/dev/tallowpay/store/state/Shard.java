package dev.tallowpay.store.state;

import com.google.protobuf.UnsafeByteOperations;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.api.v4.Recalled;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.commands.Commands;
import dev.tallowpay.store.commands.Parts;
import dev.tallowpay.store.commands.Reservations;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.moves.ShardId;
import dev.tallowpay.store.queries.Queries;
import dev.tallowpay.store.requests.FlatCheckout;
import dev.tallowpay.store.requests.InvalidRequest;
import dev.tallowpay.store.requests.RequestChecks;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A shard's contents, and where they stand in the log. */
final class Shard implements AutoCloseable {
    private final Storage storage;
    private final GroupRecord.Builder record;
    private final Parts parts;
    private final Commands commands;
    private final Queries queries;
    private final EntryChecksums checksums;

    Shard(ShardId id, Storage storage) {
        this.storage = storage;
        record = storage.record();
        parts = new Parts(id, record, storage.table(), storage.rows(), storage.history(), storage.recent());
        commands = new Commands(parts);
        queries = new Queries(parts, storage.table(), record);
        checksums = new EntryChecksums(storage.table(), record.getAppliedIndex());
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
        checksums.add(entry.index(), entry.checksum());
        parts.links.beginEntry(entry.term());
        parts.published.beginEntry(entry.index(), entry.term(), entry.logTimeMillis());
        parts.moves.departures().beginEntry(entry.term());
        List<byte[]> answers = commands.run(entry.commands(), answer, between);
        storage.recent().trim();
        storage.recent().sealIfDue();
        parts.effects.endEntry(entry.index(), entry.term());
        return answers;
    }

    /** For any thread. */
    byte[] prepare(byte[] command, boolean fetchRows) {
        Request.Builder found =
                Request.newBuilder().setSearchedBefore(storage.recent().searchableBefore());
        Recalled recalled = Recalled.getDefaultInstance();
        List<Fetch> fetches = new ArrayList<>(0);
        try {
            FlatCheckout checkout = FlatCheckout.of(command);
            Command parsed =
                    checkout == null ? RequestChecks.parse(command).getCommand() : Command.getDefaultInstance();
            if (fetchRows) {
                fetches.addAll(fetchesFor(checkout, parsed));
            }
            recalled = checkout == null ? recall(parsed) : parts.recall.of(checkout);
            if (parsed.hasReserve() && record.getFormat() >= KnownCommands.ROOM_FORMAT) {
                found.setReservationRoomBytes(Reservations.ROOM_BYTES);
            }
            if (checkout != null) {
                found.setSerial(UnsafeByteOperations.unsafeWrap(checkout.serial()));
            }
        } catch (InvalidRequest e) {
            // Applying turns it down for the same reason, before it needs any history.
        } catch (NotInMemory e) {
            fetches.addAll(e.fetches());
        }
        if (!fetches.isEmpty()) {
            throw new NotInMemory(fetches);
        }

        if (recalled.getSerializedSize() > 0) {
            found.setRecalled(recalled);
        }
        return Span.join(Span.of(command), Span.of(found.build().toByteArray())).array();
    }

    /** An open hold has all that its capture or void needs, so neither waits for the archive to give its sale. */
    private Recalled recall(Command command) {
        try {
            return parts.recall.of(command);
        } catch (NotInMemory e) {
            Write write = command.getWrite();
            if (e.needsArchive() && parts.openHolds.mayEndOne(write)) {
                return parts.recall.key(write.getOwner(), write.getKey().getText());
            }
            throw e;
        }
    }

    /** For any thread. */
    List<Fetch> fetchesFor(byte[] command) {
        try {
            FlatCheckout checkout = FlatCheckout.of(command);
            return fetchesFor(
                    checkout,
                    checkout == null ? RequestChecks.parse(command).getCommand() : Command.getDefaultInstance());
        } catch (InvalidRequest e) {
            return List.of();
        }
    }

    private List<Fetch> fetchesFor(@Nullable FlatCheckout checkout, Command otherwise) {
        try {
            return checkout == null ? parts.fetches.of(otherwise) : parts.fetches.of(checkout);
        } catch (InvalidRequest e) {
            return List.of();
        }
    }

    Storage.Flush beginFlush() {
        parts.save();
        checksums.save();
        return storage.beginFlush();
    }

    @Override
    public void close() {
        parts.moves.departures().close();
        storage.history().close();
    }
}

package dev.tallowpay.store.state;

import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.api.v4.Recalled;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.commands.Parts;
import dev.tallowpay.store.commands.Reservations;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.recent.RecentHistory;
import dev.tallowpay.store.requests.FlatCheckout;
import dev.tallowpay.store.requests.InvalidRequest;
import dev.tallowpay.store.requests.RequestChecks;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a leader finds out about commands before it logs them, so that applying waits for no disk. For any thread. */
final class LeaderSearch {
    private final Parts parts;
    private final RecentHistory recent;
    private final GroupRecord.Builder record;

    LeaderSearch(Parts parts, RecentHistory recent, GroupRecord.Builder record) {
        this.parts = parts;
        this.recent = recent;
        this.record = record;
    }

    List<Prepared> prepare(List<byte[]> commands, boolean fetchRows) {
        long searchedBefore;
        try {
            searchedBefore = recent.searchableBefore();
        } catch (NotInMemory e) {
            return Collections.nCopies(commands.size(), new Prepared.Cold(e.fetches()));
        }
        @Nullable FlatCheckout[] flat = new FlatCheckout[commands.size()];
        List<FlatCheckout> checkouts = new ArrayList<>(flat.length);
        for (int i = 0; i < flat.length; i++) {
            FlatCheckout checkout = FlatCheckout.of(commands.get(i));
            flat[i] = checkout;
            if (checkout != null) {
                checkouts.add(checkout);
            }
        }
        BitSet maybeSealed = parts.recall.mayHaveKeysOf(checkouts);
        BitSet maybeCold = fetchRows ? parts.fetches.mayHaveAnyFor(checkouts) : new BitSet();

        List<Prepared> prepared = new ArrayList<>(flat.length);
        FieldWriter out = new FieldWriter();
        int nth = 0;
        for (int i = 0; i < flat.length; i++) {
            boolean other = flat[i] == null;
            boolean looksForRows = other ? fetchRows : maybeCold.get(nth);
            boolean recalls = other || maybeSealed.get(nth);
            prepared.add(prepare(commands.get(i), flat[i], looksForRows, recalls, searchedBefore, out));
            nth += other ? 0 : 1;
        }
        return prepared;
    }

    private Prepared prepare(
            byte[] command,
            @Nullable FlatCheckout checkout,
            boolean looksForRows,
            boolean recalls,
            long searchedBefore,
            FieldWriter out) {
        List<Fetch> fetches = List.of();
        Span recalled = Span.EMPTY;
        Span serial = Span.EMPTY;
        long roomBytes = 0;
        try {
            Command parsed =
                    checkout == null ? RequestChecks.parse(command).getCommand() : Command.getDefaultInstance();
            if (looksForRows) {
                fetches = fetchesFor(checkout, parsed);
            }
            if (recalls) {
                recalled = Span.of((checkout == null ? recall(parsed) : parts.recall.of(checkout)).toByteArray());
            }
            if (checkout != null) {
                serial = Span.of(checkout.serial());
            } else if (parsed.hasReserve() && record.getFormat() >= KnownCommands.ROOM_FORMAT) {
                roomBytes = Reservations.ROOM_BYTES;
            }
        } catch (InvalidRequest e) {
            // Applying turns it down for the same reason, before it needs any history.
        } catch (NotInMemory e) {
            fetches = Stream.concat(fetches.stream(), e.fetches().stream()).toList();
        }
        if (!fetches.isEmpty()) {
            return new Prepared.Cold(fetches);
        }
        out.fields(Span.of(command))
                .presentInteger(Request.SEARCHED_BEFORE_FIELD_NUMBER, searchedBefore)
                .span(Request.RECALLED_FIELD_NUMBER, recalled)
                .span(Request.SERIAL_FIELD_NUMBER, serial)
                .integer(Request.RESERVATION_ROOM_BYTES_FIELD_NUMBER, roomBytes);
        return new Prepared.Ready(
                out.finish(), checkout != null && !recalls && checkout.format() <= record.getFormat());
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
}

package dev.tallowpay.store.state;

import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Event;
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
import dev.tallowpay.store.requests.FlatWarrant;
import dev.tallowpay.store.requests.InvalidRequest;
import dev.tallowpay.store.requests.RequestChecks;
import dev.tallowpay.store.requests.Sends;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a leader finds out about commands before it logs them, so that applying waits for no disk. For any thread. */
final class LeaderSearch {
    /** What one search adds to each of its commands. */
    private record Search(long before, int format, FieldWriter out) {
        FieldWriter logged(byte[] request, Span recalled) {
            return out.fields(Span.of(request))
                    .presentInteger(Request.SEARCHED_BEFORE_FIELD_NUMBER, before)
                    .span(Request.RECALLED_FIELD_NUMBER, recalled);
        }
    }

    /** In the place of a sale that was not fetched. It shows that the order exists, in every format. */
    private static final Event SOME_SALE = Event.newBuilder()
            .setEntry(Entry.newBuilder().setKind(Entry.Kind.ORDER))
            .build();

    private final Parts parts;
    private final RecentHistory recent;
    private final GroupRecord.Builder record;

    LeaderSearch(Parts parts, RecentHistory recent, GroupRecord.Builder record) {
        this.parts = parts;
        this.recent = recent;
        this.record = record;
    }

    List<Prepared> prepare(List<byte[]> sent, boolean fetchRows) {
        List<byte[]> commands = record.getFormat() >= KnownCommands.WARRANT_FORMAT
                ? sent
                : sent.stream().map(FlatWarrant::removedFrom).toList();
        long searchedBefore;
        try {
            searchedBefore = recent.searchableBefore();
        } catch (NotInMemory e) {
            return Collections.nCopies(commands.size(), new Prepared.Cold(e.fetches()));
        }
        @Nullable FlatCheckout[] flat = new FlatCheckout[commands.size()];
        List<FlatCheckout> checkouts = new ArrayList<>(flat.length);
        FieldWriter out = new FieldWriter();
        for (int i = 0; i < flat.length; i++) {
            FlatCheckout checkout = FlatCheckout.ofRequest(commands.get(i), searchedBefore, out);
            flat[i] = checkout;
            if (checkout != null) {
                checkouts.add(checkout);
            }
        }
        BitSet maybeSealed = parts.recall.mayHaveKeysOf(checkouts);
        BitSet maybeCold = fetchRows ? parts.fetches.mayHaveAnyFor(checkouts) : new BitSet();

        List<Prepared> prepared = new ArrayList<>(flat.length);
        Search search = new Search(searchedBefore, record.getFormat(), out);
        int nth = 0;
        for (int i = 0; i < flat.length; i++) {
            FlatCheckout checkout = flat[i];
            prepared.add(
                    checkout == null
                            ? prepare(search, commands.get(i), fetchRows)
                            : prepare(search, commands.get(i), checkout, maybeCold.get(nth), maybeSealed.get(nth)));
            nth += checkout == null ? 0 : 1;
        }
        return prepared;
    }

    private Prepared prepare(
            Search search, byte[] command, FlatCheckout checkout, boolean looksForRows, boolean recalls) {
        List<Fetch> fetches = looksForRows ? parts.fetches.of(checkout) : List.of();
        Span recalled;
        try {
            recalled = recalls ? Span.of(parts.recall.of(checkout).toByteArray()) : Span.EMPTY;
        } catch (NotInMemory e) {
            return cold(fetches, e);
        }
        if (!fetches.isEmpty()) {
            return new Prepared.Cold(fetches);
        }
        if (search.format() >= Math.max(KnownCommands.RECORD_FORMAT, checkout.format()) && recalled.length() == 0) {
            return new Prepared.Flat(checkout);
        }
        byte[] logged = search.logged(command, recalled)
                .span(Request.SERIAL_FIELD_NUMBER, Span.of(checkout.serial()))
                .finish();
        return new Prepared.Searched(logged, !recalls && checkout.format() <= record.getFormat());
    }

    private Prepared prepare(Search search, byte[] command, boolean looksForRows) {
        List<Fetch> fetches = List.of();
        Span recalled = Span.EMPTY;
        long roomBytes = 0;
        try {
            Request request = RequestChecks.parse(command);
            Command parsed = request.getCommand();
            if (parsed.hasDeliver()) {
                Sends[] parcels = Sends.of(parsed.getDeliver());
                fetches = looksForRows ? parts.fetches.of(parcels) : fetches;
                if (fetches.isEmpty() && search.format() >= KnownCommands.PACKED_LOG_FORMAT) {
                    return packed(request.toBuilder().setSearchedBefore(search.before()), parcels);
                }
            } else if (looksForRows) {
                fetches = fetchesFor(parsed);
            }
            recalled = Span.of(recall(parsed).toByteArray());
            if (parsed.hasReserve() && record.getFormat() >= KnownCommands.ROOM_FORMAT) {
                roomBytes = Reservations.ROOM_BYTES;
            }
        } catch (InvalidRequest e) {
            // Applying turns it down for the same reason, before it needs any history.
        } catch (NotInMemory e) {
            return cold(fetches, e);
        }
        if (!fetches.isEmpty()) {
            return new Prepared.Cold(fetches);
        }
        byte[] logged = search.logged(command, recalled)
                .integer(Request.RESERVATION_ROOM_BYTES_FIELD_NUMBER, roomBytes)
                .finish();
        return new Prepared.Searched(logged, false);
    }

    private static Prepared cold(List<Fetch> rows, NotInMemory history) {
        return new Prepared.Cold(
                Stream.concat(rows.stream(), history.fetches().stream()).toList());
    }

    private static Prepared packed(Request.Builder logged, Sends[] parcels) {
        for (int i = 0; i < parcels.length; i++) {
            logged.getCommandBuilder().getDeliverBuilder().setParcels(i, parcels[i].packed());
        }
        return new Prepared.Searched(logged.build().toByteArray(), false);
    }

    /**
     * An open hold has all that its capture, void or funding needs, so none waits for the archive to give its sale. If the hold
     * has ended by the time that the command is applied, it is enough to know that there was one.
     */
    private Recalled recall(Command command) {
        try {
            return parts.recall.of(command);
        } catch (NotInMemory e) {
            Write write = command.getWrite();
            if (e.needsArchive() && parts.openHolds.mayEndOne(write)) {
                Recalled key = parts.recall.key(write.getOwner(), write.getKey().getText());
                return key.toBuilder().addOrder(SOME_SALE).build();
            }
            throw e;
        }
    }

    List<Fetch> fetchesFor(byte[] command) {
        try {
            FlatCheckout checkout = FlatCheckout.of(command, new FieldWriter());
            return checkout == null
                    ? fetchesFor(RequestChecks.parse(command).getCommand())
                    : parts.fetches.of(checkout);
        } catch (InvalidRequest e) {
            return List.of();
        }
    }

    private List<Fetch> fetchesFor(Command command) {
        try {
            return parts.fetches.of(command);
        } catch (InvalidRequest e) {
            return List.of();
        }
    }
}

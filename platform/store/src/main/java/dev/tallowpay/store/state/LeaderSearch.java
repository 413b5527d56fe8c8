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
import dev.tallowpay.store.commands.Parts;
import dev.tallowpay.store.commands.Reservations;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.recent.RecentHistory;
import dev.tallowpay.store.requests.FlatCheckout;
import dev.tallowpay.store.requests.InvalidRequest;
import dev.tallowpay.store.requests.RequestChecks;
import java.util.ArrayList;
import java.util.List;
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

    byte[] prepare(byte[] command, boolean fetchRows) {
        Request.Builder found = Request.newBuilder().setSearchedBefore(recent.searchableBefore());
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

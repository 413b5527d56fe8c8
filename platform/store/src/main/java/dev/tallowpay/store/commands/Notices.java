package dev.tallowpay.store.commands;

import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.api.v4.Units;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.moves.Holdings;
import dev.tallowpay.store.requests.FlatEntry;
import dev.tallowpay.store.requests.FlatNotice;
import dev.tallowpay.store.requests.Movement;
import dev.tallowpay.store.requests.Owner;
import dev.tallowpay.store.requests.Step;
import dev.tallowpay.store.settlement.Inbox;
import dev.tallowpay.store.settlement.Outbox;
import dev.tallowpay.store.table.Records;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes notices to their owners: at once on this shard, and else through the outbox. Nothing here can fail. */
public record Notices(
        Holdings holdings, Outbox outbox, Postings postings, Stock stock, OpenHolds holds, Step step, FieldWriter out)
        implements Inbox.Owners {
    @Override
    public void prefetch(List<FlatNotice> notices) {
        long[] hashes = new long[notices.size()];
        for (int i = 0; i < hashes.length; i++) {
            hashes[i] = notices.get(i).to().hash();
        }
        postings.accounts().prefetch(hashes, hashes.length);
    }

    @Override
    public void take(FlatNotice notice) {
        byte[] owner = notice.owner();
        FlatEntry entry = notice.entry();
        if (entry == null) {
            stock.release(owner, notice.release());
            return;
        }
        FlatEntry posted = step.format() >= KnownCommands.TRANSIT_FORMAT ? entry.postedAt(step.timeMs(), out) : entry;
        postings.seek(notice.to());
        postings.post(notice.to(), posted, null);
        if (entry.kind() == Entry.Kind.ORDER_VALUE) {
            List<Units> sold = entry.reservation() == 0 ? List.of() : stock.sell(owner, entry);
            if (entry.holdS() > 0) {
                holds.open(owner, Records.parse(Entry.parser(), entry.bytes()), sold);
            }
        }
    }

    void send(FlatNotice notice) {
        int destination = holdings.shardOf(notice.owner());
        if (destination == holdings.number()) {
            take(notice);
        } else {
            outbox.add(destination, notice);
        }
    }

    /** Why no payment can go to this owner now; null if it can. */
    Rejection.@Nullable Reason obstacleTo(byte[] owner) {
        return outbox.obstacleTo(holdings.shardOf(owner));
    }

    /** Posts one side of a movement, and sends the other. */
    void transfer(Owner from, Movement movement) {
        postings.seek(from);
        transferFromCurrent(from, movement);
    }

    /** The same, just after {@link Postings#seek}. */
    void transferFromCurrent(Owner from, Movement movement) {
        postings.post(from, movement.ownEntry(out, step.timeMs()), movement.keySerial());
        Owner to = movement.to();
        if (to != null) {
            send(FlatNotice.of(to, movement.othersEntry(out, step.timeMs(), from)));
        }
    }
}

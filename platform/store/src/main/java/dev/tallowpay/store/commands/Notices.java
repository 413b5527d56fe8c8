package dev.tallowpay.store.commands;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Referrals;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Applied;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.api.v4.Units;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.moves.Holdings;
import dev.tallowpay.store.requests.Answers;
import dev.tallowpay.store.requests.FlatEntry;
import dev.tallowpay.store.requests.FlatNotice;
import dev.tallowpay.store.requests.Movement;
import dev.tallowpay.store.requests.Owner;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.requests.Scratch;
import dev.tallowpay.store.requests.Sends;
import dev.tallowpay.store.requests.Step;
import dev.tallowpay.store.settlement.Inbox;
import dev.tallowpay.store.settlement.Outbox;
import dev.tallowpay.store.table.Records;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Takes notices to their owners: at once on this shard, and else through the outbox. Nothing here can fail. */
public record Notices(
        Holdings holdings,
        Outbox outbox,
        Postings postings,
        Stock stock,
        Pledges pledges,
        OpenHolds holds,
        RevokedTokens revoked,
        OwedFees fees,
        Step step,
        Scratch out)
        implements Inbox.Owners {
    @Override
    public void prefetch(Sends sends) {
        long[] hashes = sends.ownersHashes();
        prefetch(hashes, hashes.length);
    }

    /** Brings what posting to these owners will read into the processor's cache. */
    void prefetch(long[] hashes, int count) {
        postings.accounts().prefetch(hashes, count);
        fees.prefetch(hashes, count);
    }

    @Override
    public void take(FlatNotice notice) {
        FlatEntry sale = notice.entry();
        Owner to = notice.to();
        if (sale != null
                && sale.isSimpleSale()
                && notice.revokedBeforeS() == 0
                && to.role() == Party.MERCHANT_FIELD_NUMBER
                && writesInPlace()) {
            postings.seek(to);
            postings.postSale(to, sale);
            owe(to, sale.terms().operator(), sale.feeChange());
        } else {
            takeAny(notice);
        }
    }

    /** Earlier formats sum up each entry's bytes as it is added. */
    private boolean writesInPlace() {
        return step.format() >= KnownCommands.RECORD_FORMAT;
    }

    private void takeAny(FlatNotice notice) {
        byte[] owner = notice.owner();
        FlatEntry entry = notice.entry();
        if (notice.revokedBeforeS() != 0) {
            revoked.revoke(owner, notice.revokedBeforeS());
            return;
        }
        boolean toOperator = notice.to().role() == Party.OPERATOR_FIELD_NUMBER;
        if (entry == null) {
            if (toOperator) {
                pledges.end(owner, notice.release());
            } else {
                stock.release(owner, notice.release());
            }
            return;
        }
        if (toOperator) {
            pledges.follow(owner, entry);
        }
        FlatEntry posted = step.format() >= KnownCommands.TRANSIT_FORMAT ? entry.postedAt(step.timeMs(), out) : entry;
        postings.seek(notice.to());
        postings.post(notice.to(), posted, null);
        if (entry.kind() == Entry.Kind.ORDER_VALUE) {
            List<Units> sold = entry.reservation() == 0 ? List.of() : stock.sell(owner, entry);
            if (entry.holdS() > 0 || entry.terms().card()) {
                holds.open(owner, Records.parse(Entry.parser(), entry.bytes()), sold);
            }
            owe(notice.to(), entry.terms().operator(), entry.feeChange());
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

    /** For a write that has just been declined, or whose key was decided before. */
    void endPledgeOf(Write write) {
        if (write.getPledged() != 0) {
            Referrals.originOf(write.getKey().getText())
                    .map(origin -> Parties.keyOf(Names.operator(origin.operator())))
                    .ifPresent(operator -> send(FlatNotice.releasing(operator, write.getPledged())));
        }
    }

    /** Follows a merchant's entry that has a {@code fee_change}. The operator is given by its id. */
    void owe(Owner merchant, Span operator, long feeChange) {
        if (feeChange != 0 && !fees.add(merchant, operator, feeChange)) {
            sendFees(merchant, Names.operator(operator.text()), feeChange);
        }
    }

    /** The merchant gets no entry: those of its orders have shown each part. */
    void sendFees(Owner merchant, Party operator, long amount) {
        Entry.Builder entry = Entry.newBuilder()
                .setKind(Entry.Kind.FEES)
                .setTimeMs(step.timeMs())
                .setCounterparty(Names.merchant(Parties.idOf(merchant.key()).text()))
                .setChange(amount);
        send(FlatNotice.of(Owner.of(operator), FlatEntry.of(entry.build())));
    }

    /** Why the other sides of a movement cannot be sent now; null if they can. */
    Rejection.@Nullable Reason obstacleTo(Movement movement) {
        Rejection.Reason obstacle = obstacleTo(requireNonNull(movement.to()).key());
        Owner funder = movement.funder();
        return obstacle != null || funder == null || movement.amount() == 0 ? obstacle : obstacleTo(funder.key());
    }

    /** For an operator's write. */
    Answer revoke(byte[] subject, long clockMs) {
        Rejection.Reason obstacle = obstacleTo(subject);
        if (obstacle != null) {
            return Answers.rejected(obstacle);
        }
        long beforeS = TimeUnit.MILLISECONDS.toSeconds(clockMs) + 1;
        send(FlatNotice.revoking(subject, beforeS));
        return Answers.applied(Applied.newBuilder().setRevokedBeforeS(beforeS)).toBuilder()
                .setClockMs(step.format() >= KnownCommands.WARRANT_FORMAT ? clockMs : 0)
                .build();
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
        if (movement.isSimpleSale() && writesInPlace()) {
            sell(from, requireNonNull(movement.to()), movement);
        } else {
            transferAny(from, movement);
        }
    }

    /** It does what {@link #transferAny} would, with no entry as an object, and fewer copies. */
    private void sell(Owner shopper, Owner merchant, Movement sale) {
        postings.postPurchase(shopper, sale);
        int destination = holdings.shardOf(merchant.key());
        if (destination == holdings.number()) {
            postings.seek(merchant);
            postings.postSale(merchant, sale, shopper);
            owe(merchant, sale.terms().operator(), sale.terms().fee());
        } else {
            outbox.add(destination, sale, shopper);
        }
    }

    private void transferAny(Owner from, Movement movement) {
        postings.post(from, movement.ownEntry(out, step.timeMs()), movement.keySerial());
        Movement told = step.format() >= KnownCommands.LOSS_FORMAT ? movement.withKeyInItsStatus() : movement;
        Owner to = movement.to();
        if (to != null) {
            send(FlatNotice.of(to, told.othersEntry(out, step.timeMs(), from)));
        }
        Owner funder = movement.funder();
        if (funder != null && movement.amount() != 0) {
            send(FlatNotice.of(funder, told.fundersEntry(out, step.timeMs())));
        }
    }
}

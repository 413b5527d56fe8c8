package dev.tallowpay.store.commands;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.OrderTerms;
import dev.tallowpay.store.api.SaleLines;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Capture;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Event;
import dev.tallowpay.store.api.v4.Fund;
import dev.tallowpay.store.api.v4.HoldRecord;
import dev.tallowpay.store.api.v4.HoldRecordOrBuilder;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.OrderStatus;
import dev.tallowpay.store.api.v4.OrderStatusOrBuilder;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.history.SealedOrder;
import dev.tallowpay.store.requests.Answers;
import dev.tallowpay.store.requests.Movement;
import dev.tallowpay.store.requests.Owner;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.requests.Step;
import dev.tallowpay.store.table.StorageKeys;
import java.util.function.Function;

/**
 * Funds, captures, voids and expires holds, on their merchant's shard. Whichever step removes a hold has ended it. An unfunded order
 * is a hold without money. See journal/card-orders.md.
 */
public record Holds(OpenHolds open, Shelves shelves, Notices notices, Step step) {
    Answer fund(Party merchant, Fund fund, SealedOrder order, Entry.Builder entry) {
        return ifHeld(merchant, fund.getOrder(), order, hold -> {
            if (!hold.getTerms().getCard()) {
                return Answers.declined(Decline.Reason.HOLD_ENDED);
            }
            long total = hold.getTerms().getTotal();
            HoldRecord.Builder funded = hold.toBuilder().setFunder(fund.getOperator());
            OrderStatus.Builder status = statusAfter(merchant, funded).setVersion(1);
            entry.setKind(Entry.Kind.FUNDING).setReference(fund.getReference());
            if (hold.getHoldS() == 0) {
                return end(merchant, hold, paying(total, hold, entry, status));
            }
            long untilMs = step.timeMs() + 1_000 * Integer.toUnsignedLong(hold.getHoldS());
            status.setState(OrderStatus.State.HELD).setHeldUntilMs(untilMs);
            Answer answer = end(merchant, hold, entry.setHeldChange(total).setStatus(status));
            if (answer.hasDecision()) {
                open.put(StorageKeys.owner(merchant), funded(hold, total, status));
            }
            return answer;
        });
    }

    /** An unfunded order's hold, once it has that status. */
    static HoldRecord funded(HoldRecord hold, long amount, OrderStatusOrBuilder status) {
        return hold.toBuilder()
                .clearHoldS()
                .setFunder(status.getFunder())
                .setAmount(amount)
                .setExpiresMs(status.getHeldUntilMs())
                .setTerms(hold.getTerms().toBuilder().clearCard())
                .build();
    }

    Answer capture(Party merchant, Capture capture, SealedOrder order, Entry.Builder entry) {
        return ifHeld(merchant, capture.getOrder(), order, hold -> {
            if (hold.getTerms().getCard()) {
                return Answers.declined(Decline.Reason.HOLD_ENDED);
            }
            long amount = capture.hasAmount() ? capture.getAmount() : hold.getAmount();
            if (amount > hold.getAmount()) {
                return Answers.declined(Decline.Reason.CAPTURE_EXCEEDS_HOLD);
            }
            entry.setKind(Entry.Kind.CAPTURE).setHeldChange(-hold.getAmount());
            return end(merchant, hold, paying(amount, hold, entry, statusAfter(merchant, hold)));
        });
    }

    Answer voidHold(Party merchant, OrderId id, SealedOrder order, Entry.Builder entry) {
        return ifHeld(
                merchant,
                id,
                order,
                hold -> end(
                        merchant,
                        hold,
                        undoing(merchant, hold, OrderStatus.State.VOIDED, entry.setKind(Entry.Kind.VOID))));
    }

    /** Runs {@code changing} before each. Returns whether more may be due. */
    boolean expireDue(Runnable changing) {
        return open.takeDue((merchant, hold) -> {
            changing.run();
            expire(Names.merchant(Parties.idOf(merchant).text()), hold);
        });
    }

    /** A hold that is due ends here, so that no answer depends on when the next tick comes. */
    private Answer ifHeld(Party merchant, OrderId id, SealedOrder order, Function<HoldRecord, Answer> ending) {
        HoldRecord hold = open.get(StorageKeys.owner(merchant), id);
        if (open.isInDoubt(StorageKeys.owner(merchant), hold)) {
            return Answers.rejected(Rejection.Reason.HISTORY_LOST);
        }
        if (hold.hasOrder() && !open.isDue(StorageKeys.owner(merchant), hold)) {
            Rejection.Reason obstacle = notices.obstacleTo(StorageKeys.owner(Names.shopper(id.getShopper())));
            return obstacle == null ? ending.apply(hold) : Answers.rejected(obstacle);
        }
        if (hold.hasOrder()) {
            expire(merchant, hold);
        }
        return order.sale() != null || (step.format() >= KnownCommands.REPRIEVE_FORMAT && wasHeld(hold, order))
                ? Answers.declined(Decline.Reason.HOLD_ENDED)
                : Answers.rejected(Rejection.Reason.ORDER_NOT_SETTLED);
    }

    /** A leader that takes a hold for open does not fetch its sale from the archive. */
    private static boolean wasHeld(HoldRecord hold, SealedOrder order) {
        return hold.hasOrder() || order.events().stream().map(Event::getEntry).anyMatch(SaleLines::endsHold);
    }

    private void expire(Party merchant, HoldRecord hold) {
        Entry.Builder entry = Entry.newBuilder().setKind(Entry.Kind.EXPIRY);
        make(merchant, hold, movementOf(hold, undoing(merchant, hold, OrderStatus.State.EXPIRED, entry)), true);
    }

    /** The entry of a step that gives the merchant so much, less the operator's share. */
    private static Entry.Builder paying(long amount, HoldRecord hold, Entry.Builder entry, OrderStatus.Builder status) {
        long fee = OrderTerms.shareOf(
                hold.getTerms().getFee(), amount, hold.getTerms().getTotal());
        return entry.setChange(amount - fee)
                .setFeeChange(fee)
                .setStatus(status.setState(OrderStatus.State.PAID)
                        .setCaptured(amount)
                        .setFee(fee));
    }

    private static Entry.Builder undoing(
            Party merchant, HoldRecord hold, OrderStatus.State state, Entry.Builder entry) {
        return entry.setHeldChange(-hold.getAmount())
                .setStatus(statusAfter(merchant, hold).setState(state));
    }

    private static OrderStatus.Builder statusAfter(Party merchant, HoldRecordOrBuilder hold) {
        OrderStatus.Builder status = OrderStatus.newBuilder();
        return hold.getFunder().isEmpty()
                ? status.setVersion(1)
                : status.setVersion(2).setFunder(hold.getFunder()).setMerchant(merchant.getMerchant());
    }

    /** At a caller's wish, so it may be turned away. */
    private Answer end(Party merchant, HoldRecord hold, Entry.Builder entry) {
        Movement movement = movementOf(hold, entry);
        Rejection.Reason obstacle = notices.obstacleTo(movement);
        if (obstacle != null) {
            return Answers.rejected(obstacle);
        }
        make(merchant, hold, movement, entry.getKind() == Entry.Kind.VOID);
        return Answers.APPLIED;
    }

    private static Movement movementOf(HoldRecord hold, Entry.Builder entry) {
        return Movement.of(entry.setCounterparty(Names.shopper(hold.getOrder().getShopper()))
                .setSerial(hold.getOrder().getSerial()));
    }

    private void make(Party merchant, HoldRecord hold, Movement movement, boolean unitsReturn) {
        Owner owner = Owner.of(merchant);
        open.remove(owner.key(), hold);
        if (unitsReturn) {
            shelves.giveBack(owner.key(), hold.getUnitsList());
        }
        notices.transfer(owner, movement);
        notices.owe(owner, Span.of(hold.getTerms().getOperator()), movement.feeChange());
    }
}

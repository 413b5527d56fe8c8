package dev.tallowpay.store.commands;

import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.SaleLines;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Capture;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Event;
import dev.tallowpay.store.api.v4.HoldRecord;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.OrderStatus;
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

/** Captures, voids and expires holds, on their merchant's shard. Whichever step removes a hold has ended it. */
public record Holds(OpenHolds open, Shelves shelves, Notices notices, Step step) {
    Answer capture(Party merchant, Capture capture, SealedOrder order, Entry.Builder entry) {
        return ifHeld(merchant, capture.getOrder(), order, hold -> {
            long amount = capture.hasAmount() ? capture.getAmount() : hold.getAmount();
            if (amount > hold.getAmount()) {
                return Answers.declined(Decline.Reason.CAPTURE_EXCEEDS_HOLD);
            }
            end(
                    merchant,
                    hold,
                    OrderStatus.State.PAID,
                    entry.setKind(Entry.Kind.CAPTURE).setChange(amount));
            return Answers.APPLIED;
        });
    }

    Answer voidHold(Party merchant, OrderId id, SealedOrder order, Entry.Builder entry) {
        return ifHeld(merchant, id, order, hold -> {
            end(merchant, hold, OrderStatus.State.VOIDED, entry.setKind(Entry.Kind.VOID));
            return Answers.APPLIED;
        });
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
        end(merchant, hold, OrderStatus.State.EXPIRED, Entry.newBuilder().setKind(Entry.Kind.EXPIRY));
    }

    private void end(Party merchant, HoldRecord hold, OrderStatus.State state, Entry.Builder entry) {
        byte[] owner = StorageKeys.owner(merchant);
        open.remove(owner, hold);
        if (state != OrderStatus.State.PAID) {
            shelves.giveBack(owner, hold.getUnitsList());
        }
        entry.setCounterparty(Names.shopper(hold.getOrder().getShopper()))
                .setSerial(hold.getOrder().getSerial())
                .setHeldChange(-hold.getAmount())
                .setStatus(
                        OrderStatus.newBuilder().setVersion(1).setState(state).setCaptured(entry.getChange()));
        notices.transfer(Owner.of(merchant), Movement.of(entry));
    }
}

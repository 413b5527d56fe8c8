package dev.tallowpay.store.model;

import static dev.tallowpay.store.api.Names.shopper;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Capture;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Fund;
import dev.tallowpay.store.api.v4.HoldRecord;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.OrderStatus;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.api.v4.Terms;
import dev.tallowpay.store.api.v4.Units;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** A held order's money, on its merchant's group. Whichever step removes the hold has ended it. */
record Holds(ModelGroup group) {
    static final int EXPIRIES_PER_TICK = 256;

    private record Due(OwnerState merchant, HoldRecord hold) {}

    void open(OwnerState merchant, Entry sale, List<Units> units) {
        OrderId order = merchant.orderOf(sale);
        merchant.holds.put(
                order,
                HoldRecord.newBuilder()
                        .setOrder(order)
                        .setAmount(sale.getHeldChange())
                        .setExpiresMs(
                                sale.getTerms().getCard()
                                        ? sale.getTerms().getExpiresMs()
                                        : sale.getTimeMs() + 1_000L * sale.getHoldS())
                        .addAllUnits(units)
                        .build());
    }

    Answer fund(OwnerState merchant, Fund fund, Entry.Builder entry) {
        return ifHeld(merchant, fund.getOrder(), hold -> {
            if (!isUnfunded(merchant, hold)) {
                return Answers.declined(Decline.Reason.HOLD_ENDED);
            }
            Entry sale = merchant.sale(hold.getOrder()).orElseThrow();
            long total = sale.getTerms().getTotal();
            entry.setKind(Entry.Kind.FUNDING)
                    .setReference(fund.getReference())
                    .getStatusBuilder()
                    .setFunder(fund.getOperator())
                    .setMerchant(merchant.party.getMerchant());
            if (sale.getHoldS() == 0) {
                end(merchant, hold, OrderStatus.State.PAID, entry.setChange(total));
                return Answers.APPLIED;
            }
            long untilMs = group.timeMs() + 1_000L * sale.getHoldS();
            merchant.holds.put(
                    hold.getOrder(),
                    hold.toBuilder().setAmount(total).setExpiresMs(untilMs).build());
            entry.getStatusBuilder().setHeldUntilMs(untilMs);
            post(merchant, hold.getOrder(), OrderStatus.State.HELD, entry.setHeldChange(total));
            return Answers.APPLIED;
        });
    }

    private static boolean isUnfunded(OwnerState merchant, HoldRecord hold) {
        return merchant.status(hold.getOrder()).getState() == OrderStatus.State.UNFUNDED;
    }

    Answer capture(OwnerState merchant, Capture capture, Entry.Builder entry) {
        return ifHeld(merchant, capture.getOrder(), hold -> {
            if (isUnfunded(merchant, hold)) {
                return Answers.declined(Decline.Reason.HOLD_ENDED);
            }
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

    Answer voidHold(OwnerState merchant, OrderId order, Entry.Builder entry) {
        return ifHeld(merchant, order, hold -> {
            end(merchant, hold, OrderStatus.State.VOIDED, entry.setKind(Entry.Kind.VOID));
            return Answers.APPLIED;
        });
    }

    void expireDue() {
        group.owners().stream()
                .flatMap(owner -> owner.holds.values().stream().map(hold -> new Due(owner, hold)))
                .filter(due -> isDue(due.hold()))
                .sorted(Comparator.<Due>comparingLong(due -> due.hold().getExpiresMs())
                        .thenComparing(due -> due.merchant().party.getMerchant(), Names.BY_UTF8)
                        .thenComparing(due -> due.hold().getOrder().getShopper(), Names.BY_UTF8)
                        .thenComparing(
                                due -> due.hold().getOrder().getSerial(),
                                ByteString.unsignedLexicographicalComparator()))
                .limit(EXPIRIES_PER_TICK)
                .toList()
                .forEach(due -> expire(due.merchant(), due.hold()));
    }

    /** A hold that is due ends here, so that no answer depends on when the next tick comes. */
    private Answer ifHeld(OwnerState merchant, OrderId order, Function<HoldRecord, Answer> step) {
        HoldRecord hold = merchant.holds.get(order);
        if (hold != null && !isDue(hold)) {
            return step.apply(hold);
        }
        if (hold != null) {
            expire(merchant, hold);
        }
        return merchant.sale(order).isPresent()
                ? Answers.declined(Decline.Reason.HOLD_ENDED)
                : Answers.rejected(Rejection.Reason.ORDER_NOT_SETTLED);
    }

    private boolean isDue(HoldRecord hold) {
        return hold.getExpiresMs() <= group.timeMs();
    }

    private void expire(OwnerState merchant, HoldRecord hold) {
        end(merchant, hold, OrderStatus.State.EXPIRED, Entry.newBuilder().setKind(Entry.Kind.EXPIRY));
    }

    private void end(OwnerState merchant, HoldRecord hold, OrderStatus.State state, Entry.Builder entry) {
        merchant.holds.remove(hold.getOrder());
        if (state != OrderStatus.State.PAID) {
            Stock.giveBack(merchant, hold.getUnitsList());
        }
        post(merchant, hold.getOrder(), state, entry.setHeldChange(-hold.getAmount()));
    }

    /** The entry's change is what is captured, with the fee still in it. */
    private void post(OwnerState merchant, OrderId order, OrderStatus.State state, Entry.Builder entry) {
        Terms terms = merchant.sale(order).orElseThrow().getTerms();
        OrderStatus before = merchant.status(order);
        long captured = entry.getChange();
        long fee = Fees.share(terms.getFee(), captured, terms.getTotal());
        entry.setCounterparty(shopper(order.getShopper()))
                .setSerial(order.getSerial())
                .setChange(captured - fee)
                .setFeeChange(fee)
                .mergeStatus(before.toBuilder()
                        .clearHeldUntilMs()
                        .setVersion(before.getVersion() + 1)
                        .setState(state)
                        .setCaptured(captured)
                        .setFee(fee)
                        .build());
        group.transfer(merchant, entry);
    }
}

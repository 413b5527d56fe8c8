package dev.tallowpay.store.model;

import static dev.tallowpay.store.api.Names.merchant;
import static dev.tallowpay.store.api.Names.operator;
import static dev.tallowpay.store.api.Names.serial;
import static dev.tallowpay.store.api.Names.shopper;

import dev.tallowpay.store.api.Referrals;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Applied;
import dev.tallowpay.store.api.v4.Checkout;
import dev.tallowpay.store.api.v4.Decision;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.Notice;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.OrderLine;
import dev.tallowpay.store.api.v4.OrderStatus;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Payout;
import dev.tallowpay.store.api.v4.ProductRecord;
import dev.tallowpay.store.api.v4.Refund;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.api.v4.Terms;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.api.v4.TopUp;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.format.KnownCommands;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Decides each key once, and makes the payments. */
record Writes(ModelGroup group, Stock stock, Holds holds) {
    static final long KEY_RETENTION_MS = Duration.ofHours(24).toMillis();
    static final long OPERATOR_FLOOR = -1_000_000_000_000_000L;

    Answer decide(Write write, long logTimeMs) {
        OwnerState owner = group.owner(write.getOwner());
        String sku = editedSku(write);
        ProductRecord before = owner.products.get(sku);
        Answer answer = replay(write).orElseGet(() -> settle(owner, write, firstTime(owner, write), logTimeMs));
        ProductRecord after = owner.products.get(sku);
        if (before != null
                && group.format() >= KnownCommands.BARS_FORMAT
                && (after == null
                        || after.getProduct().getHoldS() != before.getProduct().getHoldS()
                        || (after.getProduct().hasStock()
                                && !before.getProduct().hasStock()))) {
            owner.unbarred.put(sku, group.timeMs() + 1);
        }
        Checkout checkout = write.getCheckout();
        if (checkout.getReservation() != 0) {
            stock.releaseUnlessPaid(owner, write.getKey().getText(), checkout.getMerchant(), checkout.getReservation());
        }
        return withUnbarred(answer, write);
    }

    /** Empty for any other write, since it has one kind. */
    private static String editedSku(Write write) {
        return write.getPutProduct().getSku()
                + write.getChangePrice().getSku()
                + write.getChangeStock().getSku()
                + write.getRemoveProduct();
    }

    private Answer withUnbarred(Answer answer, Write write) {
        long unbarredMs = group.owner(write.getOwner()).unbarred.getOrDefault(editedSku(write), 0L);
        return answer.getDecision().hasApplied()
                ? answer.toBuilder().setUnbarredMs(unbarredMs).build()
                : answer;
    }

    /** Empty if the key is open. */
    Optional<Answer> replay(Write write) {
        OwnerState owner = group.owner(write.getOwner());
        return Optional.ofNullable(owner.keys.get(write.getKey().getText())).map(settled -> {
            boolean same = settled.key().getFingerprint().equals(write.getKey().getFingerprint());
            boolean closed = settled.decision().getDeclined().getReason() == Decline.Reason.KEY_CLOSED;
            return same || closed || write.hasCloseKey()
                    ? withUnbarred(
                            Answers.decided(settled.decision().toBuilder().setReplayed(true)), write)
                    : Answers.rejected(Rejection.Reason.KEY_REUSED);
        });
    }

    private static Answer settle(OwnerState owner, Write write, Answer answer, long logTimeMs) {
        if (!answer.hasDecision()) {
            return answer;
        }
        Key key = write.getKey();
        Decision.Builder decision = answer.getDecision().toBuilder().setRequestId(key.getRequestId());
        boolean edit = switch (write.getKindCase()) {
            case PUT_PRODUCT, CHANGE_PRICE, REMOVE_PRODUCT, ADD_TO_CART, SET_CART_LINE, REMOVE_FROM_CART -> true;
            default -> false;
        };
        long expiresAt = edit && decision.hasApplied() ? logTimeMs + KEY_RETENTION_MS : OwnerState.Settled.NEVER;
        owner.keys.put(key.getText(), new OwnerState.Settled(key, decision.build(), expiresAt));
        return answer.toBuilder().setDecision(decision).build();
    }

    private long pledge(OwnerState operator, Text key, long amount) {
        if (group.format() >= KnownCommands.NAMED_PLEDGE_FORMAT && amount > 0) {
            long name = Referrals.pledgeOf(Referrals.keyAtMerchant(operator.party.getOperator(), key));
            operator.pledges.put(name, amount);
            return name;
        }
        long pledged = group.format() >= KnownCommands.PLEDGE_FORMAT ? amount : 0;
        operator.pledged += pledged;
        return pledged;
    }

    private Answer firstTime(OwnerState owner, Write write) {
        Entry.Builder entry = Entry.newBuilder()
                .setKey(write.getKey())
                .setSerial(serial(write.getKey().getText()));
        return switch (write.getKindCase()) {
            case CHECKOUT -> checkout(owner, write.getCheckout(), entry);
            case TOP_UP -> topUp(owner, write.getTopUp(), entry);
            case PAYOUT -> payout(owner, write.getPayout(), entry);
            case REFUND -> refund(owner, write.getRefund(), entry);
            case CAPTURE -> holds.capture(owner, write.getCapture(), entry);
            case VOID_HOLD -> holds.voidHold(owner, write.getVoidHold(), entry);
            case REFER ->
                owner.canPay(write.getRefer().getAmount(), OPERATOR_FLOOR + owner.setAside(group.format()))
                        ? Answers.applied(Applied.newBuilder()
                                .setReferredTo(write.getRefer().getMerchant())
                                .setPledged(pledge(
                                        owner,
                                        write.getKey().getText(),
                                        write.getRefer().getAmount())))
                        : Answers.declined(Decline.Reason.ISSUE_LIMIT_REACHED);
            case FUND -> holds.fund(owner, write.getFund(), entry);
            case BOOK_LOSS -> {
                owner.post(entry.setKind(Entry.Kind.LOSS)
                        .setTimeMs(group.timeMs())
                        .setChange(write.getBookLoss())
                        .build());
                yield Answers.APPLIED;
            }
            case REVOKE -> {
                long beforeS = group.clockMs() / 1000 + 1;
                group.send(Notice.newBuilder()
                        .setTo(write.getRevoke())
                        .setRevokedBeforeS(beforeS)
                        .build());
                yield Answers.applied(Applied.newBuilder().setRevokedBeforeS(beforeS)).toBuilder()
                        .setClockMs(group.format() >= KnownCommands.WARRANT_FORMAT ? group.clockMs() : 0)
                        .build();
            }
            case CHANGE_STOCK -> stock.change(owner, write.getChangeStock());
            case CHANGE_PRICE -> stock.reprice(owner, write.getChangePrice());
            case PUT_PRODUCT -> stock.put(owner, write.getPutProduct());
            case REMOVE_PRODUCT -> stock.remove(owner, write.getRemoveProduct());
            case ADD_TO_CART -> Carts.add(owner, write.getAddToCart());
            case SET_CART_LINE -> Carts.set(owner, write.getSetCartLine());
            case REMOVE_FROM_CART -> Carts.remove(owner, write.getRemoveFromCart());
            case CLOSE_KEY -> Answers.declined(Decline.Reason.KEY_CLOSED);
            case DECLINE -> Answers.declined(write.getDecline());
            case REJECT -> Answers.rejected(write.getReject());
            case KIND_NOT_SET -> throw new IllegalArgumentException("an empty write");
        };
    }

    private Answer checkout(OwnerState shopper, Checkout checkout, Entry.Builder entry) {
        Terms terms = checkout.getTerms();
        if (checkout.hasTerms() && terms.getExpiresMs() <= group.clockMs()) {
            return Answers.declined(Decline.Reason.OFFER_EXPIRED);
        }
        long reservation = checkout.getReservation();
        if (reservation != 0 && reservation <= shopper.fences.getOrDefault(checkout.getMerchant(), 0L)) {
            return Answers.rejected(Rejection.Reason.RESERVATION_FENCED);
        }
        long total = checkout.getLinesList().stream()
                .mapToLong(line -> line.getPrice() * line.getQuantity())
                .sum();
        if (checkout.hasTerms()) {
            long aheadMs = group.timeMs() - group.clockMs();
            entry.setTerms(terms.toBuilder()
                    .setExpiresMs(terms.getExpiresMs() + (terms.getCard() && aheadMs > 1_000 ? aheadMs : 0)));
            total = terms.getCard() ? 0 : terms.getTotal();
        }
        entry.setKind(Entry.Kind.ORDER)
                .addAllLines(checkout.getLinesList())
                .setReference(checkout.getReference())
                .setHoldS(checkout.getHoldS())
                .setReservation(reservation);
        Answer answer = pay(shopper, merchant(checkout.getMerchant()), total, entry);
        if (checkout.getClearCart() && answer.getDecision().hasApplied()) {
            shopper.cart.clear();
        }
        if (checkout.getClearBought() && answer.getDecision().hasApplied()) {
            Map<String, Integer> lines = shopper.cart.getOrDefault(checkout.getMerchant(), new HashMap<>());
            for (OrderLine bought : checkout.getLinesList()) {
                lines.computeIfPresent(
                        bought.getSku(),
                        (_, units) -> units > bought.getQuantity() ? units - bought.getQuantity() : null);
            }
        }
        return answer;
    }

    private Answer topUp(OwnerState operator, TopUp topUp, Entry.Builder entry) {
        entry.setKind(Entry.Kind.TOP_UP).setReference(topUp.getReference());
        Answer answer = pay(operator, shopper(topUp.getShopper()), topUp.getAmount(), entry);
        return answer.getDecision().hasApplied()
                ? Answers.applied(Applied.newBuilder().setCredit(entry.getSerial()))
                : answer;
    }

    private Answer payout(OwnerState payer, Payout payout, Entry.Builder entry) {
        entry.setKind(Entry.Kind.PAYOUT).setReference(payout.getReference());
        return pay(payer, operator(payout.getOperator()), payout.getAmount(), entry);
    }

    private Answer refund(OwnerState merchant, Refund refund, Entry.Builder entry) {
        OrderId order = refund.getOrder();
        if (merchant.sale(order).isEmpty()) {
            return Answers.rejected(Rejection.Reason.ORDER_NOT_SETTLED);
        }
        OrderStatus status = merchant.status(order);
        if (refund.getAmount() > status.getCaptured() - status.getRefunded()) {
            return Answers.declined(Decline.Reason.REFUND_EXCEEDS_PAYMENT);
        }
        long refunded = status.getRefunded() + refund.getAmount();
        long feeRefunded = Fees.share(status.getFee(), refunded, status.getCaptured());
        long fee = feeRefunded - status.getFeeRefunded();
        entry.setKind(Entry.Kind.REFUND)
                .setFeeChange(-fee)
                .setSerial(order.getSerial())
                .setReference(refund.getReference())
                .setStatus(status.toBuilder()
                        .setVersion(status.getVersion() + 1)
                        .setRefunded(refunded)
                        .setFeeRefunded(feeRefunded));
        Answer answer = pay(merchant, shopper(order.getShopper()), refund.getAmount() - fee, entry);
        Applied.Builder applied = Applied.newBuilder().setRefundVersion(status.getVersion() + 1);
        if (group.format() >= KnownCommands.LOSS_FORMAT) {
            applied.setRefundedMs(group.timeMs()).setRefundedFunder(status.getFunder());
        }
        return answer.getDecision().hasApplied() && group.format() >= KnownCommands.MARKET_FORMAT
                ? Answers.applied(applied)
                : answer;
    }

    private Answer pay(OwnerState payer, Party payee, long amount, Entry.Builder entry) {
        boolean issues = payer.party.hasOperator();
        if (!payer.canPay(amount, issues ? OPERATOR_FLOOR + payer.setAside(group.format()) : 0)) {
            return Answers.declined(issues ? Decline.Reason.ISSUE_LIMIT_REACHED : Decline.Reason.INSUFFICIENT_FUNDS);
        }
        group.transfer(payer, entry.setCounterparty(payee).setChange(-amount));
        return Answers.APPLIED;
    }
}

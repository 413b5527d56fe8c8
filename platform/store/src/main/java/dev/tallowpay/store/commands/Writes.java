package dev.tallowpay.store.commands;

import com.google.protobuf.ByteString;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Applied;
import dev.tallowpay.store.api.v4.Checkout;
import dev.tallowpay.store.api.v4.Decision;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Event;
import dev.tallowpay.store.api.v4.Fence;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Recalled;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.api.v4.SettledKey;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.history.SealedOrder;
import dev.tallowpay.store.recent.Recall;
import dev.tallowpay.store.recent.RecentHistory;
import dev.tallowpay.store.requests.Answers;
import dev.tallowpay.store.requests.FlatWarrant;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.settlement.Links;

/** Decides each key once. */
public final class Writes {
    /** A short command can have a long result, and an entry that filled the heap would do so at every restart. */
    private static final int CART_BYTES_PER_ENTRY = 1 << 20;

    private final Keys keys;
    private final RecentHistory recent;
    private final Payments payments;
    private final Holds holds;
    private final Shelves shelves;
    private final Links links;
    private final Losses losses;
    private final Warrants warrants;
    private int cartBytes;

    public Writes(
            Keys keys,
            RecentHistory recent,
            Payments payments,
            Holds holds,
            Shelves shelves,
            Links links,
            Losses losses,
            Warrants warrants) {
        this.losses = losses;
        this.keys = keys;
        this.recent = recent;
        this.payments = payments;
        this.holds = holds;
        this.shelves = shelves;
        this.links = links;
        this.warrants = warrants;
    }

    void beginEntry() {
        cartBytes = 0;
    }

    Answer decide(byte[] owner, Write write, Recalled sealed) {
        byte[] serial = Names.serial(write.getKey().getText()).toByteArray();
        SettledKey settled = keys.find(owner, serial, sealed);
        if (settled == null && links.lostHistory()) {
            return Answers.rejected(Rejection.Reason.HISTORY_LOST);
        }
        if (cartBytes >= CART_BYTES_PER_ENTRY
                && (settled == null
                        ? write.hasRemoveFromCart()
                        : settled.getApplied().hasCart())) {
            return Answers.rejected(Rejection.Reason.BACKLOGGED);
        }
        Answer answer;
        if (warrants.endsToken(owner, FlatWarrant.of(write))) {
            answer = Answers.rejected(Rejection.Reason.TOKEN_REVOKED);
        } else if (settled == null) {
            answer = settle(owner, serial, write, firstTime(owner, serial, write, sealed));
        } else {
            answer = Keys.replay(settled, write);
            if (payments.notices().pledges().areNamed() && !links.lostHistory()) {
                // The operator's shard may have lost the first word, or the referral, and so have pledged again.
                payments.notices().endPledgeOf(write);
            }
        }
        cartBytes += answer.getDecision().getApplied().getCart().getSerializedSize();
        Checkout checkout = write.getCheckout();
        if (checkout.getReservation() != 0) {
            payments.fences()
                    .releaseUnlessPaid(
                            owner,
                            keys.past().key(owner, serial, sealed),
                            Names.merchant(checkout.getMerchant()),
                            checkout.getReservation());
        }
        return answer;
    }

    void fence(byte[] shopper, Fence fence, Recalled sealed) {
        Recalled key = keys.past().key(shopper, Names.serial(fence.getKey()).toByteArray(), sealed);
        payments.fences().releaseUnlessPaid(shopper, key, Names.merchant(fence.getMerchant()), fence.getReservation());
    }

    private Answer settle(byte[] owner, byte[] serial, Write write, Answer answer) {
        if (!answer.hasDecision()) {
            return answer;
        }
        Decision decision = answer.getDecision();
        SettledKey.Builder settled = SettledKey.newBuilder().setKey(write.getKey());
        if (decision.hasDeclined()) {
            payments.notices().endPledgeOf(write);
            recent.addKey(
                    owner, serial, settled.setDeclined(decision.getDeclined()).build());
        } else {
            settled.setApplied(decision.getApplied());
            switch (write.getKindCase()) {
                case PUT_PRODUCT, CHANGE_PRICE, REMOVE_PRODUCT, ADD_TO_CART, SET_CART_LINE, REMOVE_FROM_CART ->
                    keys.expiring().add(owner, serial, settled.build());
                case CHANGE_STOCK, REFER, REVOKE -> recent.addKey(owner, serial, settled.build());
                default -> {} // Its entry is the record of its key.
            }
        }
        return answer.toBuilder()
                .setDecision(decision.toBuilder().setRequestId(write.getKey().getRequestId()))
                .build();
    }

    /** Whether it is about a refund, or any key of a merchant or an operator, that the reconciliation of a loss may restore. */
    private boolean mayYetComeBack(byte[] owner, Write write, SealedOrder order) {
        if (write.hasCloseKey()) {
            return !write.getOwner().hasShopper() && losses.isUnreconciled(owner);
        }
        Event sale = write.hasRefund() ? order.sale() : null;
        return sale != null && losses.leaveInDoubt(owner, sale.getEntry().getTimeMs());
    }

    private Answer firstTime(byte[] owner, byte[] serial, Write write, Recalled sealed) {
        Rejection.Reason offerEnded =
                warrants.objectionToOffer(Span.of(write.getCheckout().getTerms().getOperator()), FlatWarrant.of(write));
        if (offerEnded != null) {
            return Answers.rejected(offerEnded);
        }
        Party party = write.getOwner();
        Entry.Builder entry = Entry.newBuilder().setKey(write.getKey()).setSerial(ByteString.copyFrom(serial));
        OrderId id = Recall.orderOf(write);
        SealedOrder order =
                id == null ? SealedOrder.UNKNOWN : keys.past().order(party, id, new SealedOrder(sealed.getOrderList()));
        if (mayYetComeBack(owner, write, order)) {
            return Answers.rejected(Rejection.Reason.HISTORY_LOST);
        }
        if (id != null && losses.keyless.claim(owner, id, write)) {
            recent.addKey(
                    owner,
                    serial,
                    SettledKey.newBuilder()
                            .setKey(write.getKey())
                            .setApplied(Applied.getDefaultInstance())
                            .build());
            return Answers.APPLIED;
        }
        return switch (write.getKindCase()) {
            case CHECKOUT -> payments.checkout(party, write.getCheckout(), entry);
            case TOP_UP -> payments.topUp(party, write.getTopUp(), entry);
            case PAYOUT -> payments.payout(party, write.getPayout(), entry);
            case REFUND -> payments.refund(party, write.getRefund(), order, entry);
            case CAPTURE -> holds.capture(party, write.getCapture(), order, entry);
            case VOID_HOLD -> holds.voidHold(party, write.getVoidHold(), order, entry);
            case REFER -> payments.refer(party, write.getKey().getText(), write.getRefer());
            case FUND -> holds.fund(party, write.getFund(), order, entry);
            case BOOK_LOSS -> payments.bookLoss(party, write.getBookLoss(), entry);
            case REVOKE ->
                payments.notices().revoke(Parties.keyOf(write.getRevoke()), warrants.clockMsFor(write.getWarrant()));
            case CHANGE_STOCK -> shelves.change(owner, write.getChangeStock());
            case CHANGE_PRICE -> shelves.reprice(owner, write.getChangePrice());
            case PUT_PRODUCT -> shelves.put(owner, write.getPutProduct());
            case REMOVE_PRODUCT -> shelves.remove(owner, write.getRemoveProduct());
            case ADD_TO_CART -> payments.carts().add(owner, write.getAddToCart());
            case SET_CART_LINE -> payments.carts().set(owner, write.getSetCartLine());
            case REMOVE_FROM_CART -> payments.carts().remove(owner, write.getRemoveFromCart());
            case CLOSE_KEY -> Answers.declined(Decline.Reason.KEY_CLOSED);
            case DECLINE -> Answers.decided(Decision.newBuilder().setDeclined(write.getDecline()));
            case REJECT -> Answers.rejected(write.getReject());
            case KIND_NOT_SET -> throw new IllegalArgumentException("unchecked write");
        };
    }
}

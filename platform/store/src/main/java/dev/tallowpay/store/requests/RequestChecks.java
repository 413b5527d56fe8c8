package dev.tallowpay.store.requests;

import com.google.protobuf.ByteString;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.OrderTerms;
import dev.tallowpay.store.api.Referrals;
import dev.tallowpay.store.api.SaleLines;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.v4.Bar;
import dev.tallowpay.store.api.v4.CartLine;
import dev.tallowpay.store.api.v4.Checkout;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.OrderEntry;
import dev.tallowpay.store.api.v4.OrderLine;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Reserve;
import dev.tallowpay.store.api.v4.RestoreHold;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.api.v4.Write;

/**
 * Turns down a bad request before any of it is done. A command in the log reaches every replica and is applied again
 * after a restart, so one that could throw halfway would stop the shard for good.
 */
public final class RequestChecks {
    /** The year 6429. Ids are drawn from a time, and must not overflow. */
    private static final long LATEST_MS = 1L << 47;

    static final int UUID_BYTES = 16;
    private static final int SKU_BYTES = 1024;

    private RequestChecks() {}

    public static Request parse(byte[] bytes) {
        FlatCheckout record = RecordLayout.isRecord(bytes) ? RecordLayout.read(bytes) : null;
        Request request = record == null ? Fields.parse(Request.parser(), bytes) : record.toRequest();
        checkAmount(request.getOpeningCredit());
        checkTime(request.getAfterMs());
        Command command = request.getCommand();
        int size = command.getSerializedSize()
                + request.getQuery().getSerializedSize()
                + request.getIfSettled().getSerializedSize();
        InvalidRequest.unless(
                size <= StoreLimits.REQUEST_BYTES
                        || command.hasDeliver()
                        || command.hasAcknowledge()
                        || command.hasMove(),
                "the request is too large");
        return request;
    }

    public static void check(Write write) {
        check(write.getKey());
        checkAmount(write.getPledged());
        Referrals.originOf(write.getKey().getText())
                .filter(_ -> write.getPledged() != 0)
                .ifPresent(origin -> Parties.keyOf(Names.operator(origin.operator())));
        Party owner = write.getOwner();
        switch (write.getKindCase()) {
            case CHECKOUT -> {
                checkRole(owner.hasShopper());
                Parties.keyOf(Names.merchant(write.getCheckout().getMerchant()));
                totalOf(write.getCheckout());
            }
            case TOP_UP -> {
                checkRole(owner.hasOperator());
                checkPayment(
                        Names.shopper(write.getTopUp().getShopper()),
                        write.getTopUp().getAmount());
            }
            case PAYOUT -> {
                checkRole(owner.hasShopper() || owner.hasMerchant());
                checkPayment(
                        Names.operator(write.getPayout().getOperator()),
                        write.getPayout().getAmount());
            }
            case REFUND -> {
                checkRole(owner.hasMerchant());
                checkAmount(write.getRefund().getAmount());
            }
            case CAPTURE, VOID_HOLD, REMOVE_PRODUCT -> {
                checkRole(owner.hasMerchant());
                checkAmount(write.getCapture().getAmount());
            }
            case REFER -> {
                checkRole(owner.hasOperator());
                checkPayment(
                        Names.merchant(write.getRefer().getMerchant()),
                        write.getRefer().getAmount());
            }
            case FUND -> {
                checkRole(owner.hasMerchant());
                Parties.keyOf(Names.operator(write.getFund().getOperator()));
            }
            case CHANGE_STOCK -> {
                checkRole(owner.hasMerchant());
                checkChange(write.getChangeStock().getChange());
            }
            case CHANGE_PRICE -> {
                checkRole(owner.hasMerchant());
                checkAmount(write.getChangePrice().getPrice());
            }
            case PUT_PRODUCT -> {
                checkRole(owner.hasMerchant());
                checkSku(write.getPutProduct().getSkuBytes());
                checkAmount(write.getPutProduct().getPrice());
                checkAmount(write.getPutProduct().getStock());
            }
            case REVOKE -> {
                checkRole(owner.hasOperator());
                Parties.keyOf(write.getRevoke());
            }
            case BOOK_LOSS -> {
                checkRole(owner.hasOther());
                checkChange(write.getBookLoss());
            }
            case ADD_TO_CART -> check(write.getAddToCart());
            case SET_CART_LINE -> check(write.getSetCartLine());
            case REMOVE_FROM_CART, CLOSE_KEY, DECLINE, REJECT -> {}
            case KIND_NOT_SET -> throw new InvalidRequest("unknown write");
        }
    }

    /** A bar in the future would stop checkouts whose terms are current. */
    public static Bar check(Bar bar, long groupTimeMs) {
        for (Bar.Item item : bar.getItemsList()) {
            Parties.keyOf(Names.merchant(item.getMerchant()));
            checkSku(item.getSkuBytes());
            InvalidRequest.unless(
                    item.getBeforeMs() > 0 && item.getBeforeMs() <= groupTimeMs, "a time is out of range");
        }
        return bar;
    }

    public static void check(Reserve reserve) {
        check(reserve.getKey());
        Parties.keyOf(Names.shopper(reserve.getShopper()));
        long units = reserve.getLinesList().stream()
                .mapToLong(line -> Integer.toUnsignedLong(line.getQuantity()))
                .sum();
        InvalidRequest.unless(units <= Integer.MAX_VALUE, "a quantity is out of range");
    }

    /** Returns the party that gets the entry. */
    public static Party check(RestoreHold hold) {
        Party party = SaleLines.partyOf(hold);
        Entry entry = hold.getEntry();
        Parties.keyOf(party);
        Parties.keyOf(entry.getCounterparty());
        checkTime(entry.getTimeMs());
        InvalidRequest.unless(entry.getFeeChange() == 0, "it has a fee");
        if (hold.hasShopper()) {
            checkRole(entry.getCounterparty().hasMerchant());
            checkAmount(entry.getChange());
            InvalidRequest.unless(
                    SaleLines.endsHold(entry) && entry.hasStatus() && entry.getHeldChange() == 0 && !entry.hasKey(),
                    "it is no end of a hold");
        } else {
            checkRole(entry.getCounterparty().hasShopper());
            checkAmount(entry.getHeldChange());
            InvalidRequest.unless(
                    OrderTerms.opensHold(entry) && entry.getChange() == 0 && !entry.hasKey(), "it is no held order");
        }
        return party;
    }

    /** Only as far as the store's own safety goes. Whether it fits its order is for {@code OrderRepair} to say. */
    public static OrderEntry check(OrderEntry side) {
        Party owner = side.getOwner();
        Entry entry = side.getEntry();
        Parties.keyOf(owner);
        Parties.keyOf(entry.getCounterparty());
        checkRole(!owner.hasOther()
                && (owner.hasShopper()
                        ? entry.getCounterparty().hasMerchant()
                        : entry.getCounterparty().hasShopper()));
        checkTime(entry.getTimeMs());
        checkChange(entry.getHeldChange());
        checkText(entry.getStatus().getKey().getText());
        FlatEntry.parse(Span.of(entry.toBuilder().clearFeeChange().build().toByteArray()), false);
        boolean fits = switch (entry.getKind()) {
            case ORDER ->
                owner.hasMerchant() && OrderTerms.opensHold(entry) && !entry.hasStatus() && entry.getHeldChange() >= 0;
            case FUNDING, CAPTURE, VOID, EXPIRY, REFUND -> entry.getStatus().getVersion() > 0;
            default -> false;
        };
        InvalidRequest.unless(
                fits
                        && entry.getSerial().size() == Names.SERIAL_BYTES
                        && (owner.hasMerchant() || entry.getHeldChange() == 0)
                        && (checkChange(entry.getFeeChange()) == 0 || (owner.hasMerchant() && entry.hasStatus())),
                "it is no step of a held order");
        return side;
    }

    public static long totalOf(Checkout checkout) {
        long total = 0;
        for (OrderLine line : checkout.getLinesList()) {
            total = checkAmount(total + amountOf(line.getQuantity(), line.getPrice()));
        }
        return checkout.hasTerms() ? FlatTerms.of(checkout.getTerms()).totalWith(total) : total;
    }

    public static Text checkText(Text text) {
        InvalidRequest.unless(!text.hasUuid() || text.getUuid().size() == UUID_BYTES, "a UUID is malformed");
        return text;
    }

    public static boolean isTime(long millis) {
        return millis >= 0 && millis <= LATEST_MS;
    }

    public static long checkTime(long millis) {
        InvalidRequest.unless(isTime(millis), "a time is out of range");
        return millis;
    }

    static long amountOf(int quantity, long price) {
        InvalidRequest.unless(
                quantity >= 0 && Math.multiplyHigh(quantity, checkAmount(price)) == 0, "a quantity is out of range");
        return checkAmount(quantity * price);
    }

    static long checkAmount(long amount) {
        InvalidRequest.unless(amount >= 0 && amount <= StoreLimits.AMOUNT, "an amount is out of range");
        return amount;
    }

    static long checkChange(long change) {
        checkAmount(Math.abs(change));
        return change;
    }

    private static void check(Key key) {
        InvalidRequest.unless(key.hasText(), "the request has no key");
        checkText(key.getText());
        checkText(key.getRequestId());
    }

    private static void check(CartLine line) {
        Parties.keyOf(Names.merchant(line.getMerchant()));
        checkSku(line.getSkuBytes());
    }

    private static void checkSku(ByteString sku) {
        InvalidRequest.unless(!sku.isEmpty() && sku.size() <= SKU_BYTES, "a SKU is empty or too long");
    }

    private static void checkPayment(Party payee, long amount) {
        Parties.keyOf(payee);
        checkAmount(amount);
    }

    private static void checkRole(boolean fits) {
        InvalidRequest.unless(fits, "the write is not for an owner of this role");
    }
}

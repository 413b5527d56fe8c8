package dev.tallowpay.domain;

import com.google.protobuf.ByteString;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OrderId;
import java.util.Base64;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An order's id is 16 characters that spell the serial of the checkout's key, 4 check characters, a dot and
 * the shopper's id. So a replay computes the same id, and a refund knows whom to pay without a read.
 *
 * <p>The check covers the merchant. It is no secret and guards no money: only the merchant's copy of
 * the order does. It tells an id that is simply wrong from one whose order is still on its way.
 *
 * <p>Replays depend on this layout, so it is part of the on-disk format. Parties are given as subjects.
 */
public final class OrderIds {
    private static final int SERIAL_BYTES = 12;
    private static final int SERIAL_CHARS = 16;
    private static final int CHECK_BYTES = 3;
    private static final int SHOPPER_AT = 21;
    private static final Pattern FORM = Pattern.compile("[\\w-]{20}\\..+", Pattern.DOTALL);

    private OrderIds() {}

    public static Span ofKey(Span shopper, Span key, Span merchant) {
        return ofSerial(shopper, Digests.sha256(key).first(SERIAL_BYTES).toByteArray(), merchant);
    }

    public static Span ofSerial(Span shopper, byte[] serial, Span merchant) {
        Span spelled = spell(serial);
        Span shopperId = Party.SHOPPER.id(shopper);
        Span check = spell(
                Digests.sha256(spelled, shopperId, merchant).first(CHECK_BYTES).toByteArray());
        byte[] id = new byte[spelled.length() + check.length() + 1 + shopperId.length()];
        int dot = check.copyTo(id, spelled.copyTo(id, 0));
        id[dot] = '.';
        shopperId.copyTo(id, dot + 1);
        return Span.of(id);
    }

    /** Of the order that an entry in this party's history is about. An operator has such entries for the orders that it has funded. */
    public static String of(String party, Entry entry) {
        Span own = Span.of(party);
        Span other = Span.of(Names.subject(entry.getCounterparty()));
        byte[] serial = entry.getSerial().toByteArray();
        if (Party.OPERATOR.isKindOf(own)) {
            return ofSerial(
                            other,
                            serial,
                            Span.of(Party.MERCHANT.subject(entry.getStatus().getMerchant())))
                    .text();
        }
        return (Party.SHOPPER.isKindOf(own) ? ofSerial(own, serial, other) : ofSerial(other, serial, own)).text();
    }

    /** Null if no order can have the id. */
    public static @Nullable OrderId parse(String id) {
        return FORM.matcher(id).matches()
                ? OrderId.newBuilder()
                        .setShopper(id.substring(SHOPPER_AT))
                        .setSerial(ByteString.copyFrom(Base64.getUrlDecoder().decode(id.substring(0, SERIAL_CHARS))))
                        .build()
                : null;
    }

    /** Null if no order of this merchant can have the id. */
    public static @Nullable OrderId parse(String id, Span merchant) {
        OrderId order = parse(id);
        return order != null
                        && ofSerial(shopperOf(order), order.getSerial().toByteArray(), merchant)
                                .text()
                                .equals(id)
                ? order
                : null;
    }

    public static Span shopperOf(OrderId order) {
        return Span.of(Party.SHOPPER.subject(order.getShopper()));
    }

    private static Span spell(byte[] bytes) {
        return Span.of(Base64.getUrlEncoder().encode(bytes));
    }
}

package dev.tallowpay.ledger;

import dev.tallowpay.domain.Digests;
import dev.tallowpay.domain.Party;
import dev.tallowpay.rpc.wire.Span;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * An order's id is 16 characters that follow from the checkout's key, 4 check characters, a dot and
 * the shopper's id. So a replay computes the same id, and a refund knows whom to pay without a read.
 *
 * <p>The check covers the merchant. It is no secret and guards no money: only the merchant's copy of
 * the order does. It tells an id that is simply wrong from one whose order is still on its way.
 *
 * <p>Replays depend on this layout, so it is part of the on-disk format.
 */
final class OrderIds {
    private static final int SERIAL_CHARS = 16;
    private static final int CHECK_CHARS = 4;
    private static final int SHOPPER_AT = SERIAL_CHARS + CHECK_CHARS + 1;
    private static final Span DOT = Span.of(".");

    private OrderIds() {}

    static Span of(Span shopper, Span key, Span merchant) {
        return assemble(digest(SERIAL_CHARS, key), Party.SHOPPER.id(shopper), merchant);
    }

    /** The subject of the shopper who paid; null if no order of this merchant can have the id. */
    static @Nullable String shopper(String orderId, String merchant) {
        if (orderId.length() <= SHOPPER_AT) {
            return null;
        }
        String shopperId = orderId.substring(SHOPPER_AT);
        Span genuine = assemble(Span.of(orderId.substring(0, SERIAL_CHARS)), Span.of(shopperId), Span.of(merchant));
        return genuine.text().equals(orderId) ? Party.SHOPPER.subject(shopperId) : null;
    }

    private static Span assemble(Span serial, Span shopperId, Span merchant) {
        return Span.join(serial, digest(CHECK_CHARS, serial, shopperId, merchant), DOT, shopperId);
    }

    private static Span digest(int chars, Span... parts) {
        return Span.of(Base64.getUrlEncoder().encode(Arrays.copyOf(Digests.sha256(parts), chars / 4 * 3)));
    }
}

package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Fields.BYTES;
import static dev.tallowpay.store.state.Fields.FIXED;
import static dev.tallowpay.store.state.Fields.NUMBER;
import static dev.tallowpay.store.state.Fields.TAG;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.Transfer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Transfer}, with texts left in UTF-8.
 *
 * @param payerKey like the two that follow, one of the {@link StorageKeys}
 */
record FlatTransfer(
        FlatCredit credit,
        FlatKey once,
        long payerInitial,
        long floor,
        long epoch,
        byte[] payerKey,
        byte[] payeeKey,
        byte[] onceKey) {
    private static final int REQUEST_TAG = StoreRequest.TRANSFER_FIELD_NUMBER * TAG + BYTES;

    static boolean isOne(byte[] request) {
        return request.length > 0 && request[0] == REQUEST_TAG;
    }

    static FlatTransfer parse(byte[] request) {
        Fields outer = new Fields(Span.of(request));
        if (!outer.next() || outer.tag() != REQUEST_TAG) {
            throw Fields.malformed();
        }
        Fields in = outer.message();
        Fields credit = null;
        FlatKey once = null;
        byte[] payee = Fields.NONE;
        long payerInitial = 0;
        long floor = 0;
        long epoch = 0;
        while (in.next()) {
            switch (in.tag()) {
                case Transfer.ONCE_FIELD_NUMBER * TAG + BYTES -> once = only(once, FlatKey.parse(in.message()));
                case Transfer.PAYEE_FIELD_NUMBER * TAG + BYTES -> payee = in.text();
                case Transfer.CREDIT_FIELD_NUMBER * TAG + BYTES -> credit = only(credit, in.message());
                case Transfer.PAYER_INITIAL_FIELD_NUMBER * TAG + NUMBER -> payerInitial = in.signed();
                case Transfer.FLOOR_FIELD_NUMBER * TAG + NUMBER -> floor = in.signed();
                case Transfer.DECLINED_FIELD_NUMBER * TAG + BYTES -> {}
                case Transfer.EPOCH_FIELD_NUMBER * TAG + FIXED -> epoch = in.number();
                default -> throw Fields.malformed();
            }
        }
        if (outer.next() || once == null || credit == null) {
            throw Fields.malformed();
        }
        InvalidRequest.unless(floor >= -StoreLimits.AMOUNT && floor <= StoreLimits.AMOUNT, "the floor is out of range");
        FlatCredit flat = FlatCredit.parse(credit, payee);
        byte[] payerKey = StorageKeys.owner(flat.payer());
        return new FlatTransfer(
                flat,
                once,
                payerInitial,
                floor,
                epoch,
                payerKey,
                StorageKeys.owner(payee),
                StorageKeys.onceKey(payerKey, once.key()));
    }

    /** Protobuf would merge two, and so read another transfer than this does. */
    private static <T> T only(@Nullable T earlier, T part) {
        if (earlier != null) {
            throw Fields.malformed();
        }
        return part;
    }
}

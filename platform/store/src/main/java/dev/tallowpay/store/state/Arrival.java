package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Fields.BYTES;
import static dev.tallowpay.store.state.Fields.FIXED;
import static dev.tallowpay.store.state.Fields.NUMBER;
import static dev.tallowpay.store.state.Fields.TAG;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Mutation;
import dev.tallowpay.store.api.Send;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Send} that has reached its owner's shard. Nearly all are a credit alone.
 *
 * @param ownerKey as in {@link StorageKeys#owner}
 */
record Arrival(byte[] ownerKey, long epoch, @Nullable FlatCredit credit, List<Mutation> mutations) {
    static Arrival parse(byte[] send) {
        Fields in = new Fields(Span.of(send));
        byte[] owner = Fields.NONE;
        long epoch = 0;
        Fields credit = null;
        List<Mutation> mutations = List.of();
        while (in.next()) {
            switch (in.tag()) {
                case Send.OWNER_FIELD_NUMBER * TAG + BYTES -> owner = in.text();
                case Send.MUTATIONS_FIELD_NUMBER * TAG + BYTES -> {
                    mutations = mutations.isEmpty() ? new ArrayList<>() : mutations;
                    mutations.add(Fields.parse(Mutation.parser(), in.bytes()));
                }
                case Send.LOG_TIME_MILLIS_FIELD_NUMBER * TAG + NUMBER -> {}
                case Send.EPOCH_FIELD_NUMBER * TAG + FIXED -> epoch = in.number();
                case Send.CREDIT_FIELD_NUMBER * TAG + BYTES -> credit = in.message();
                default -> throw Fields.malformed();
            }
        }
        return new Arrival(
                StorageKeys.owner(owner), epoch, credit == null ? null : FlatCredit.parse(credit, owner), mutations);
    }
}

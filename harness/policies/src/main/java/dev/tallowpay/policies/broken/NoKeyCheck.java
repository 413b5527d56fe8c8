package dev.tallowpay.policies.broken;

import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.api.OnceKey;
import dev.tallowpay.store.api.StoreRequest;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Breaks {@code durable_once}: the store records a key but never finds it, so a write that is sent again is
 * applied again. The store has no switch for that; a repeated key is renamed on its way in.
 */
public final class NoKeyCheck extends ProductWithAFlaw {
    private static final int REMEMBERED_KEYS = 50_000;

    private final SequencedSet<String> seen = new LinkedHashSet<>();

    @Override
    public Service inbound(Node node, Service handler) {
        Service forgetful = (call, done) -> handler.call(withFreshKey(call), done);
        return super.inbound(node, node.self().tier() == Tier.STORE ? forgetful : handler);
    }

    private Call withFreshKey(Call call) {
        StoreRequest request = call.as(StoreRequest.parser());
        boolean transfer = request.hasTransfer();
        OnceKey once = transfer
                ? request.getTransfer().getOnce()
                : request.getTransaction().getOnce();
        String owner = transfer
                ? request.getTransfer().getCredit().getPayer()
                : request.getTransaction().getOwner();
        if (seen.size() == REMEMBERED_KEYS) {
            seen.removeFirst();
        }
        if (once.getKey().isEmpty() || seen.add(owner + " " + once.getKey())) {
            return call;
        }
        StoreRequest.Builder renamed = request.toBuilder();
        (transfer
                        ? renamed.getTransferBuilder().getOnceBuilder()
                        : renamed.getTransactionBuilder().getOnceBuilder())
                .setKey("again-" + once.getRequestId());
        return new Call(call.context(), call.shard(), renamed.build().toByteArray());
    }
}

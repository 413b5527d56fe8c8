package dev.tallowpay.policies.broken;

import dev.tallowpay.rpc.CoordinatedPolicy;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Policy;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Tier;

/** The product's policy, for a subclass to spoil in one place so that a drill can be seen to catch it. */
abstract class ProductWithAFlaw implements Policy {
    private final Policy product = new CoordinatedPolicy();

    @Override
    public Service outbound(Node node, Tier to, Flow flow, int shard, Service wire) {
        return product.outbound(node, to, flow, shard, wire);
    }

    @Override
    public void dismissed(Flow flow) {
        product.dismissed(flow);
    }

    @Override
    public Service inbound(Node node, Service handler) {
        return product.inbound(node, handler);
    }
}

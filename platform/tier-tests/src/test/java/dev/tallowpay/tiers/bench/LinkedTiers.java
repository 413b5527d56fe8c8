package dev.tallowpay.tiers.bench;

import dev.tallowpay.ledger.LedgerRole;
import dev.tallowpay.ledger.Restores;
import dev.tallowpay.overload.RetryBudget;
import dev.tallowpay.pricing.PricingRole;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Policy;
import dev.tallowpay.rpc.ReservedPorts;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.RpcNode;
import dev.tallowpay.rpc.RpcSettings;
import dev.tallowpay.rpc.Standing;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.WorkObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A pricing node and a ledger on real links, between a gateway and a store that do next to nothing. */
final class LinkedTiers implements AutoCloseable {
    private static final byte[] SECRET = new byte[32];

    final RpcNode ledger;
    final RpcNode pricing;
    final RpcNode gateway;
    private final RpcNode store;
    private final Supplier<Policy> policies;
    private final Roster roster;

    LinkedTiers(Supplier<Policy> policies) throws IOException {
        this.policies = policies;
        List<Peer> peers = new ArrayList<>();
        for (Tier tier : Tier.values()) {
            for (int index = 0; index < (tier == Tier.STORE ? 3 : 1); index++) {
                peers.add(new Peer(tier, index, ReservedPorts.onLoopback()));
            }
        }
        roster = new Roster(peers);
        store = start(Tier.STORE, node -> node.serve(new AgreeableStore()));
        ledger = start(Tier.LEDGER, node -> LedgerRole.start(node, 100_000_000, Restores.NONE));
        pricing = start(Tier.PRICING, node -> PricingRole.start(node, SECRET));
        gateway = start(Tier.GATEWAY, _ -> {});
    }

    private RpcNode start(Tier tier, Consumer<RpcNode> role) {
        var settings = new RpcSettings(
                roster.tier(tier).getFirst(), roster, SECRET, null, RetryBudget.MAX_SHARE, Duration.ZERO);
        RpcNode node = RpcNode.start(settings, policies.get(), WorkObserver.NONE);
        node.loop().execute(() -> {
            role.accept(node);
            node.advertise(Standing.SERVING);
        });
        return node;
    }

    @Override
    public void close() {
        List.of(gateway, pricing, ledger, store).forEach(RpcNode::close);
    }
}

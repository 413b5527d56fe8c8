package dev.tallowpay.rpc;

import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.RetryBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One gateway, three pricing slots and one ledger slot on loopback, in this process. */
final class TestCluster implements AutoCloseable {
    static final byte[] SECRET = new byte[32];

    final Roster roster;
    private final List<RpcNode> nodes = new ArrayList<>();

    TestCluster() {
        List<Peer> peers = new ArrayList<>(List.of(slot(Tier.GATEWAY, 0), slot(Tier.LEDGER, 0)));
        for (int i = 0; i < 3; i++) {
            peers.add(slot(Tier.PRICING, i));
            peers.add(slot(Tier.STORE, i));
        }
        roster = new Roster(peers);
    }

    RpcNode start(Tier tier, int index, byte[] secret, double retryShare) {
        return start(tier, index, Credentials.of(secret), retryShare);
    }

    RpcNode start(Tier tier, int index, Credentials credentials, double retryShare) {
        return start(new RpcSettings(
                roster.tier(tier).get(index), roster, credentials, null, retryShare, Duration.ZERO, Duration.ZERO));
    }

    RpcNode start(Peer self, Roster own) {
        return start(new RpcSettings(self, own, SECRET, null, RetryBudget.MAX_SHARE, Duration.ZERO));
    }

    private RpcNode start(RpcSettings settings) {
        RpcNode node = RpcNode.start(settings, new CoordinatedPolicy(), WorkObserver.NONE);
        nodes.add(node);
        return node;
    }

    RpcNode start(Tier tier, int index) {
        return start(tier, index, SECRET, RetryBudget.MAX_SHARE);
    }

    static RpcNode serve(RpcNode node, Service handler) {
        CompletableFuture.runAsync(
                        () -> {
                            node.serve(handler);
                            node.advertise(Standing.SERVING);
                        },
                        node.loop())
                .join();
        return node;
    }

    static CallContext context(Node node, Duration budget) {
        return CallContext.of(Flow.PAYMENT, Deadline.after(budget, node.loop()), new Trace(1, 2));
    }

    static Reply call(Node from, CallContext context, byte[] body) {
        var reply = new CompletableFuture<Reply>();
        from.loop().execute(() -> from.dependency(Tier.PRICING).call(new Call(context, 0, body), reply::complete));
        return reply.orTimeout(30, TimeUnit.SECONDS).join();
    }

    static Reply call(Node from) {
        return call(from, context(from, Duration.ofSeconds(10)), new byte[0]);
    }

    @Override
    public void close() {
        nodes.forEach(RpcNode::close);
    }

    static Peer slot(Tier tier, int index) {
        return new Peer(tier, index, ReservedPorts.onLoopback());
    }
}

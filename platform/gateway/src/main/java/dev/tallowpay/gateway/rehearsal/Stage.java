package dev.tallowpay.gateway.rehearsal;

import dev.tallowpay.gateway.GatewayRole;
import dev.tallowpay.gateway.GatewaySettings;
import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.admission.CoordinatedEdge;
import dev.tallowpay.gateway.admission.Edge;
import dev.tallowpay.gateway.admission.EdgeSettings;
import dev.tallowpay.gateway.admission.Head;
import dev.tallowpay.gateway.admission.Triage;
import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.gateway.auth.TokenKeys;
import dev.tallowpay.gateway.http.HttpLimits;
import dev.tallowpay.gateway.http.IoThreads;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.RetryBudget;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.CoordinatedPolicy;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.RpcNode;
import dev.tallowpay.rpc.RpcSettings;
import dev.tallowpay.rpc.Standing;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.WorkObserver;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A second gateway and a {@link StandIn} behind it, on loopback ports and loops of their own. They share code with the
 * real gateway and nothing else: no token key, peer, metric, limit or timer.
 */
final class Stage implements AutoCloseable {
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    private static final long AGING_NANOS = Duration.ofSeconds(1).toNanos();

    private final RpcNode pricing;
    private final RpcNode gateway;
    private final GatewayRole role;
    private final AtomicInteger answered = new AtomicInteger();
    private final AtomicInteger unanswered = new AtomicInteger();

    Stage(byte[] secret, @Nullable SslContext tls) {
        pricing = start(Tier.PRICING, ANY_PORT, secret);
        pricing.loop().execute(() -> {
            pricing.serve(new StandIn());
            pricing.advertise(Standing.SERVING);
        });
        gateway = start(Tier.GATEWAY, pricing.address(), secret);
        var settings = new GatewaySettings(ANY_PORT, TokenKeys.of(secret), tls, HttpLimits.DEFAULT, IoThreads.NONE);
        role = CompletableFuture.supplyAsync(() -> GatewayRole.start(gateway, settings, edge()), gateway.loop())
                .join();
    }

    /** Waits until the gateway listens. */
    InetSocketAddress address() {
        return role.address();
    }

    /** A loop for the callers, which is not the gateway's. */
    EventLoop wings() {
        return pricing.loop().netty();
    }

    int answered() {
        return answered.get();
    }

    int unanswered() {
        return unanswered.get();
    }

    @Override
    public void close() {
        gateway.close();
        pricing.close();
    }

    private Edge edge() {
        var edge = new CoordinatedEdge(gateway, EdgeSettings.fresh(new byte[32]));
        return new Edge() {
            @Override
            public void submit(Attempt attempt, Consumer<Verdict> done) {
                edge.submit(attempt, done.andThen(Stage.this::count));
            }

            @Override
            public Triage triage(Loop loop) {
                Triage real = edge.triage(loop);
                return new Triage() {
                    @Override
                    public boolean dismisses(long arrivedAt, Deadline deadline) {
                        // No rehearsal can wait for a request to grow this old.
                        return real.dismisses(arrivedAt, new Deadline(deadline.nanos() - AGING_NANOS));
                    }
                };
            }

            @Override
            public void dismissed(Flow flow, long arrivedAt, Cause cause, int attempts) {
                unanswered.addAndGet(attempts);
                edge.dismissed(flow, arrivedAt, cause, attempts);
            }

            @Override
            public boolean turnAway(Head head, Consumer<Verdict> done) {
                return edge.turnAway(head, done.andThen(Stage.this::count));
            }
        };
    }

    private void count(Verdict verdict) {
        (verdict.reply() instanceof Reply.Answer ? answered : unanswered).incrementAndGet();
    }

    private static RpcNode start(Tier tier, InetSocketAddress pricing, byte[] secret) {
        List<Peer> peers =
                new ArrayList<>(List.of(new Peer(Tier.GATEWAY, 0, ANY_PORT), new Peer(Tier.PRICING, 0, pricing)));
        // Never dialled. A roster counts its shards by them.
        for (int replica = 0; replica < 3; replica++) {
            peers.add(new Peer(Tier.STORE, replica, ANY_PORT));
        }
        var roster = new Roster(peers);
        return RpcNode.start(
                new RpcSettings(
                        roster.tier(tier).getFirst(), roster, secret, null, RetryBudget.MAX_SHARE, Duration.ZERO),
                new CoordinatedPolicy(),
                WorkObserver.NONE);
    }
}

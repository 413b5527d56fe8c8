package dev.tallowpay.gateway.kit;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.domain.Receipt;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.gateway.GatewayRole;
import dev.tallowpay.gateway.GatewaySettings;
import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.admission.CoordinatedEdge;
import dev.tallowpay.gateway.admission.Edge;
import dev.tallowpay.gateway.admission.EdgeSettings;
import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.gateway.api.Features;
import dev.tallowpay.gateway.auth.TokenKeys;
import dev.tallowpay.gateway.http.HttpLimits;
import dev.tallowpay.gateway.http.IoThreads;
import dev.tallowpay.gateway.oidc.SignIn;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.rpc.CoordinatedPolicy;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.RpcNode;
import dev.tallowpay.rpc.RpcSettings;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Standing;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.WorkObserver;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A real gateway on a real loop and socket, in front of whatever edge a test gives it. */
public final class TestGateway implements AutoCloseable {
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    private final RpcNode node;
    private final GatewayRole role;
    private final InetSocketAddress address;

    public TestGateway(Edge edge) {
        this(edge, HttpLimits.DEFAULT, null);
    }

    public TestGateway(Edge edge, HttpLimits limits, @Nullable SslContext tls) {
        this(edge, limits, IoThreads.NONE, tls);
    }

    public TestGateway(Edge edge, HttpLimits limits, IoThreads threads, @Nullable SslContext tls) {
        this(_ -> edge, ANY_PORT, limits, threads, tls);
    }

    private TestGateway(
            Function<Node, Edge> edge,
            InetSocketAddress pricing,
            HttpLimits limits,
            IoThreads threads,
            @Nullable SslContext tls) {
        this(edge, pricing, _ -> new GatewaySettings(ANY_PORT, TokenKeys.of(Call.TOKEN_KEY), tls, limits, threads));
    }

    /** {@code signIn} is given the clock of the gateway's deadlines. */
    public TestGateway(Edge edge, Function<Clock, @Nullable SignIn> signIn, List<String> corsOrigins) {
        this(_ -> edge, ANY_PORT, signIn, corsOrigins);
    }

    private TestGateway(
            Function<Node, Edge> edge,
            InetSocketAddress pricing,
            Function<Clock, @Nullable SignIn> signIn,
            List<String> corsOrigins) {
        this(
                edge,
                pricing,
                clock -> new GatewaySettings(
                        ANY_PORT,
                        TokenKeys.of(Call.TOKEN_KEY),
                        null,
                        HttpLimits.DEFAULT,
                        IoThreads.NONE,
                        signIn.apply(clock),
                        corsOrigins));
    }

    private TestGateway(
            Function<Node, Edge> edge, InetSocketAddress pricing, Function<Clock, GatewaySettings> settingsOn) {
        node = start(Tier.GATEWAY, pricing);
        GatewaySettings settings = settingsOn.apply(node.loop());
        role = onLoop(() -> GatewayRole.start(node, settings, edge.apply(node)));
        while (!onLoop(role::ready)) {
            Thread.onSpinWait();
        }
        address = role.address();
    }

    /** With the product's own edge. */
    public static TestGateway inFrontOf(RpcNode pricing) {
        return inFrontOf(pricing, _ -> null);
    }

    public static TestGateway inFrontOf(RpcNode pricing, Function<Clock, @Nullable SignIn> signIn) {
        return new TestGateway(
                node -> new CoordinatedEdge(node, EdgeSettings.fresh(Call.TOKEN_KEY)),
                pricing.address(),
                signIn,
                List.of());
    }

    public static RpcNode pricing(Service handler) {
        RpcNode pricing = start(Tier.PRICING, ANY_PORT);
        pricing.loop().execute(() -> {
            pricing.serve(handler);
            pricing.advertise(Standing.SERVING);
        });
        return pricing;
    }

    private static RpcNode start(Tier tier, InetSocketAddress pricing) {
        List<Peer> peers =
                new ArrayList<>(List.of(new Peer(Tier.GATEWAY, 0, ANY_PORT), new Peer(Tier.PRICING, 0, pricing)));
        for (int replica = 0; replica < 3; replica++) {
            peers.add(new Peer(Tier.STORE, replica, ANY_PORT));
        }
        var roster = new Roster(peers);
        return RpcNode.start(
                new RpcSettings(
                        roster.tier(tier).getFirst(), roster, Call.TOKEN_KEY, null, 0.1, Duration.ofNanos(500_000)),
                new CoordinatedPolicy(),
                WorkObserver.NONE);
    }

    /** What the tiers would say to a checkout that went through. */
    public static Verdict receipt(Attempt attempt) {
        Request request = attempt.request();
        return answer(Response.newBuilder()
                .setRequestId(request.getRequestId())
                .setReceipt(Receipt.newBuilder()
                        .setOrderId(request.getKey())
                        .setTotal(request.getCheckout().getExpectedTotal())));
    }

    public static Verdict receipt(String orderId, long total) {
        return answer(Response.newBuilder()
                .setReceipt(Receipt.newBuilder().setOrderId(orderId).setTotal(total)));
    }

    public static Verdict answer(Response.Builder response) {
        return new Verdict(Reply.Answer.of(response.build()), 0, null);
    }

    public InetSocketAddress address() {
        return address;
    }

    public Features features() {
        return role.features();
    }

    public Socket socket() throws IOException {
        return new Socket(address.getAddress(), address.getPort());
    }

    public int ioThreads() {
        return onLoop(() -> (Integer) requireNonNull(role.status().get("io_threads")));
    }

    public Loop loop() {
        return node.loop();
    }

    public <T> T onLoop(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, node.loop()).join();
    }

    /** Blocks the gateway's only thread until the result is run. */
    public Runnable freeze() {
        CompletableFuture<Void> frozen = new CompletableFuture<>();
        CompletableFuture<Void> thawed = new CompletableFuture<>();
        node.loop().execute(() -> {
            frozen.complete(null);
            thawed.join();
        });
        frozen.join();
        return () -> thawed.complete(null);
    }

    /** Returns once draining has begun; the future completes when it has ended. */
    public CompletableFuture<Void> stop() {
        return onLoop(() -> {
            CompletableFuture<Void> stopped = new CompletableFuture<>();
            role.stop(() -> stopped.complete(null));
            return stopped;
        });
    }

    @Override
    public void close() {
        node.close();
    }
}

package dev.tallowpay.gateway;

import dev.tallowpay.domain.EventWaits;
import dev.tallowpay.domain.FeedReaders;
import dev.tallowpay.domain.RevocationCopy;
import dev.tallowpay.domain.RevocationFollower;
import dev.tallowpay.gateway.admission.Edge;
import dev.tallowpay.gateway.api.Api;
import dev.tallowpay.gateway.api.ApiMetrics;
import dev.tallowpay.gateway.api.Cors;
import dev.tallowpay.gateway.api.EdgeLink;
import dev.tallowpay.gateway.api.Features;
import dev.tallowpay.gateway.api.Stages;
import dev.tallowpay.gateway.callers.Quotas;
import dev.tallowpay.gateway.callers.Traffic;
import dev.tallowpay.gateway.health.Health;
import dev.tallowpay.gateway.http.HttpServer;
import dev.tallowpay.gateway.http.RequestHandler;
import dev.tallowpay.gateway.oidc.CurrentSignIn;
import dev.tallowpay.gateway.oidc.SignIn;
import dev.tallowpay.rpc.Console;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Role;
import dev.tallowpay.store.api.Placement;
import io.netty.channel.ChannelFuture;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A gateway: the HTTP server, in front of the API, in front of the edge. */
public final class GatewayRole implements Role {
    private final Edge edge;
    private final EventWaits waits;
    private final FeedReaders feed;
    private final Health health;
    private final HttpServer server;
    private final Cors cors;
    private final Features features = new Features();
    private final RevocationCopy revocations = new RevocationCopy();
    private final RevocationFollower follower;
    private final Quotas quotas = new Quotas();
    private final Traffic traffic = new Traffic();
    private final Loop home;
    private final CurrentSignIn signIn;
    private final CompletableFuture<InetSocketAddress> bound = new CompletableFuture<>();
    private boolean draining;

    private GatewayRole(Node node, GatewaySettings settings, Edge edge, boolean followsRevocations) {
        this.edge = edge;
        this.waits = new EventWaits(node);
        this.follower = new RevocationFollower(node, revocations);
        this.feed = new FeedReaders(node);
        this.health = new Health(node);
        edge.reportTo(health);
        this.home = node.loop();
        edge.share(quotas);
        ApiMetrics metrics = new ApiMetrics(node.metrics());
        // It chooses only the call's queue and subset. The inner tiers find the slot, however old this is.
        var placement = new AtomicReference<>(Placement.of(node.roster().slots()));
        node.onRoster(roster -> placement.set(Placement.of(roster.slots())));
        cors = new Cors(settings.corsOrigins());
        signIn = new CurrentSignIn(node.metrics());
        signIn.use(settings.signIn());
        Function<Loop, RequestHandler> apis = loop -> {
            EdgeLink link = loop.equals(home) ? EdgeLink.direct(edge, home) : EdgeLink.across(edge, loop, home);
            return new Api(
                    settings.tokenKeys(),
                    signIn.on(loop),
                    cors,
                    features,
                    revocations,
                    quotas,
                    traffic,
                    health::view,
                    placement::get,
                    link.waitingIn(waits).readingIn(feed).checkingIn(follower.checks()),
                    new Stages(loop),
                    loop.roughClock(),
                    metrics);
        };
        this.server = new HttpServer(home, settings.limits(), settings.threads(), settings.tls(), apis, node.metrics());
        edge.leaveRoomFor(server::connections);
        health.onChange(server::tellNews);
        if (followsRevocations) {
            follower.catchUp();
        }
        edge.whenReady(() -> follower.whenInformed(() -> listen(node, settings.address())));
    }

    private void listen(Node node, InetSocketAddress address) {
        if (draining) {
            return;
        }
        server.listen(address).addListener((ChannelFuture result) -> {
            if (result.isSuccess()) {
                bound.complete((InetSocketAddress) result.channel().localAddress());
            } else {
                bound.completeExceptionally(result.cause());
                // Netty only logs what a listener throws; a failed task ends the process.
                node.loop().execute(() -> {
                    throw new IllegalStateException("cannot listen on " + address, result.cause());
                });
            }
        });
    }

    /** Outside a real cluster, where nothing is revoked. Call on the loop. */
    public static GatewayRole start(Node node, GatewaySettings settings, Edge edge) {
        return new GatewayRole(node, settings, edge, false);
    }

    /** In a cluster that has this storage format in force. Call on the loop. */
    public static GatewayRole start(Node node, GatewaySettings settings, Edge edge, int format) {
        var role = new GatewayRole(node, settings, edge, format >= Features.MARKETPLACE);
        role.useFormat(format);
        return role;
    }

    /** Call on the loop. */
    public void useFormat(int inForce) {
        features.useFormat(inForce);
        if (inForce >= Features.MARKETPLACE) {
            follower.follow();
        }
        if (inForce >= Features.WARRANTS) {
            follower.relyOnTheStore();
        }
    }

    /** Replaces the providers and origins of its settings. Call on the loop. */
    public void admit(@Nullable SignIn providers, List<String> corsOrigins) {
        signIn.use(providers);
        cors.allow(corsOrigins);
    }

    public Features features() {
        return features;
    }

    /** While it is, callers and balancers are told to use other gateways. It serves those who stay. Call on the loop. */
    public void drained(boolean drained) {
        health.drained(drained);
    }

    /** Replaces the callers' limits, in requests a second. Call on the loop. */
    public void limit(Map<String, Integer> limits) {
        quotas.use(limits);
    }

    @Override
    public Console console() {
        return words -> {
            long now = home.nanos();
            return words.equals(List.of("top"))
                    ? CompletableFuture.supplyAsync(
                            () -> traffic.report(now),
                            Thread.ofPlatform().name("top").daemon()::start)
                    : Console.NONE.answer(words);
        };
    }

    /** Where the gateway listens. It waits for the port to be bound, so do not call it on the loop before that. */
    public InetSocketAddress address() {
        return bound.join();
    }

    @Override
    public boolean ready() {
        return bound.state() == Future.State.SUCCESS && !draining;
    }

    @Override
    public Map<String, Object> status() {
        return Map.of(
                "connections",
                server.connections(),
                "io_threads",
                server.ioThreads(),
                "draining",
                draining,
                "fit",
                health.view().fit() && !revocations.isDeaf());
    }

    @Override
    public void stop(Runnable stopped) {
        draining = true;
        edge.leaving();
        waits.close();
        feed.close();
        server.drain(Api.MAX_BUDGET, stopped);
    }
}

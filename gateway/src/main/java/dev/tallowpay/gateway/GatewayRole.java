package dev.tallowpay.gateway;

import dev.tallowpay.gateway.admission.Edge;
import dev.tallowpay.gateway.api.Api;
import dev.tallowpay.gateway.http.HttpServer;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Role;
import io.netty.channel.ChannelFuture;
import java.net.InetSocketAddress;
import java.util.Map;

/** A gateway: the HTTP server, in front of the API, in front of the edge. */
public final class GatewayRole implements Role {
    private final HttpServer server;
    private final InetSocketAddress address;
    private final ChannelFuture bound;
    private boolean draining;

    private GatewayRole(Node node, GatewaySettings settings, Edge edge) {
        Api api = new Api(settings.tokenKey(), node.roster().shards(), edge, node.loop(), node.metrics());
        this.server = new HttpServer(node.loop(), settings.limits(), settings.tls(), api, node.metrics());
        this.address = settings.address();
        this.bound = server.listen(address);
    }

    /** Call on the loop. */
    public static GatewayRole start(Node node, GatewaySettings settings, Edge edge) {
        return new GatewayRole(node, settings, edge);
    }

    /** Completes when the port is open, or fails if it cannot be opened. */
    public ChannelFuture bound() {
        return bound;
    }

    @Override
    public boolean ready() {
        return bound.isSuccess() && !draining;
    }

    @Override
    public Map<String, Object> status() {
        return bound.cause() != null
                ? Map.of("error", "cannot listen on " + address + ": " + bound.cause().getMessage())
                : Map.of("connections", server.connections(), "draining", draining);
    }

    @Override
    public void stop(Runnable stopped) {
        draining = true;
        server.drain(Api.MAX_BUDGET, stopped);
    }
}

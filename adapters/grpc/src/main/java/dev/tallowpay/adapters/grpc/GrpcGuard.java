package dev.tallowpay.adapters.grpc;

import dev.tallowpay.overload.service.Errand;
import dev.tallowpay.overload.service.Position;
import io.grpc.Context;
import io.grpc.ManagedChannelBuilder;
import io.grpc.ServerBuilder;

/**
 * Overload control for grpc-java. Guard the builder of each server and each channel; there is nothing to tune.
 *
 * <pre>{@code
 * var stock = GrpcGuard.channel(ManagedChannelBuilder.forTarget("stock:9090")).build();
 * GrpcGuard.server(ServerBuilder.forPort(9090), Position.EDGE).addService(new Orders(stock)).build().start();
 * }</pre>
 *
 * <p>Each unary method is guarded apart from the others. Streams pass untouched.
 */
public final class GrpcGuard {
    /** Follows a handler wherever it takes its gRPC context. */
    static final Context.Key<Errand> ERRAND = Context.key("errand");

    private GrpcGuard() {}

    /** Refuses calls that are late, stale, over the limit or over the retry budget, before their handlers start. */
    public static <B extends ServerBuilder<?>> B server(B builder, Position position) {
        builder.addStreamTracerFactory(QueueTimer.FACTORY).intercept(new DoorInterceptor(position));
        return builder;
    }

    /**
     * Refuses calls at once while the peer is stalled or overloaded. It turns off the channel's retries and
     * hedging, transparent retries included, so it is for services and not for the devices that call the edge.
     */
    public static <B extends ManagedChannelBuilder<?>> B channel(B builder) {
        builder.disableRetry().intercept(new RouteInterceptor());
        return builder;
    }
}

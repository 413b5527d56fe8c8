package dev.tallowpay.adapters.grpc;

import dev.tallowpay.overload.service.Meters;
import dev.tallowpay.overload.service.Position;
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
 * <p>Each method is guarded apart from the others. A stream is judged as it opens, and takes no part in the limit.
 */
public final class GrpcGuard {
    private GrpcGuard() {}

    /** Refuses calls that are late, stale, over the limit or over the retry budget, before their handlers start. */
    public static <B extends ServerBuilder<?>> B server(B builder, Position position) {
        return server(builder, position, Meters.NONE);
    }

    /** As {@link #server(ServerBuilder, Position)}, and exports metrics for each method. */
    public static <B extends ServerBuilder<?>> B server(B builder, Position position, Meters meters) {
        builder.addStreamTracerFactory(QueueTimer.FACTORY).intercept(new DoorInterceptor(position, meters));
        return builder;
    }

    /**
     * Refuses calls at once while the peer is stalled or overloaded. It turns off the channel's retries and
     * hedging, transparent retries included, so it is for services and not for the devices that call the edge.
     * It turns on keep-alive, if that is off, so that the channel leaves a connection that has gone silent.
     */
    public static <B extends ManagedChannelBuilder<?>> B channel(B builder) {
        return channel(builder, Meters.NONE);
    }

    /** As {@link #channel(ManagedChannelBuilder)}, and exports metrics for each method. */
    public static <B extends ManagedChannelBuilder<?>> B channel(B builder, Meters meters) {
        KeepAlive.turnOnUnlessChosen(builder);
        builder.disableRetry().intercept(new RouteInterceptor(meters));
        return builder;
    }
}

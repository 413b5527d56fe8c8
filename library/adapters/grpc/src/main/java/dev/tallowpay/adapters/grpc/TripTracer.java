package dev.tallowpay.adapters.grpc;

import dev.tallowpay.overload.service.Route;
import dev.tallowpay.overload.service.Trouble;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import io.grpc.Status;
import org.jspecify.annotations.Nullable;

/**
 * Ends a call's trip on the transport's thread. The call's listener hears of the end only if its executor has room, and
 * only after a wait there that is not the peer's doing.
 */
final class TripTracer extends ClientStreamTracer.Factory {
    private volatile Route.@Nullable Trip trip;

    void follow(Route.Trip started) {
        trip = started;
    }

    @Override
    public ClientStreamTracer newClientStreamTracer(ClientStreamTracer.StreamInfo info, Metadata headers) {
        return new ClientStreamTracer() {
            private volatile Metadata trailers = new Metadata();

            @Override
            public void inboundTrailers(Metadata received) {
                trailers = received;
            }

            @Override
            public void streamClosed(Status status) {
                end(status, trailers);
            }
        };
    }

    /** Only the first report counts. */
    void end(Status status, Metadata trailers) {
        Route.Trip ended = trip;
        if (ended == null) {
            return;
        }
        if (status.getCode() == Status.Code.CANCELLED) {
            ended.failed();
            return;
        }
        Trouble trouble = Wire.trouble(status, trailers);
        if (trouble == null && Wire.declines(status)) {
            ended.leaveTheLimit();
        }
        ended.replied(trouble, name -> Wire.get(trailers, name));
    }
}

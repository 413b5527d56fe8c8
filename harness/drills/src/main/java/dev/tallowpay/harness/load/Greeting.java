package dev.tallowpay.harness.load;

import dev.tallowpay.client.connection.Welcome;
import dev.tallowpay.harness.load.http.DeviceConnection;
import dev.tallowpay.harness.load.http.Gateway;
import org.jspecify.annotations.Nullable;

/** One device's question whether a gateway has room for its return. It ends with the reply, or when that is overdue. */
final class Greeting extends Timers.Timer {
    private final Call call;
    private @Nullable Gateway shared;
    private long askedAt;
    private boolean over;

    Greeting(Call call) {
        this.call = call;
    }

    void start(long now) {
        Device device = call.device;
        if (device != null) {
            new Connecting(call, connection -> ask(device, connection), call::next)
                    .start(call.retrying.connection(device.connections));
            return;
        }
        shared = call.lane.gateway(call.retrying.gateway());
        if (shared.refusesSince(now)) {
            call.next(call.retrying.unreachable(now));
        } else {
            asked(now, Welcome.REPLY_WITHIN_NANOS);
            shared.askForRoom(this::replied);
        }
    }

    private void ask(Device device, DeviceConnection connection) {
        shared = device.ownsSockets() ? null : call.lane.gateway(connection.gateway());
        asked(System.nanoTime(), connection.replyWithinNanos());
        connection.askForRoom(this::replied);
    }

    private void asked(long now, long withinNanos) {
        askedAt = now;
        call.lane.timers.set(this, now + withinNanos);
    }

    private void replied(boolean room) {
        end(room ? Welcome.ROOM : Welcome.NO_ROOM);
    }

    @Override
    void fire() {
        end(shared != null && shared.refusesSince(askedAt) ? Welcome.CLOSED : Welcome.NONE);
    }

    private void end(Welcome welcome) {
        if (!over) {
            over = true;
            cancel();
            call.next(call.retrying.greeted(welcome, System.nanoTime()));
        }
    }
}

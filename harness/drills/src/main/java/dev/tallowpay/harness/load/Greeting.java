package dev.tallowpay.harness.load;

import dev.tallowpay.client.Survey;
import dev.tallowpay.client.Welcome;

/** One device's question whether a gateway has room for its return. It ends with the reply, or when that is overdue. */
final class Greeting extends Timers.Timer {
    private final Call call;
    private boolean over;

    Greeting(Call call) {
        this.call = call;
    }

    void start(long now) {
        call.lane.timers.set(this, now + Survey.REPLY_WITHIN_NANOS);
        new Knocking(call.lane, call.device != null)
                .askForRoom(call.retrying.gateway(), room -> end(room ? Welcome.ROOM : Welcome.NO_ROOM));
    }

    @Override
    void fire() {
        end(Welcome.NONE);
    }

    private void end(Welcome welcome) {
        if (!over) {
            over = true;
            cancel();
            call.greeted(welcome, System.nanoTime());
        }
    }
}

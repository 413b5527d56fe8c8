package dev.tallowpay.harness.load;

import dev.tallowpay.client.connection.Dial;
import dev.tallowpay.harness.load.http.DeviceConnection;
import java.util.function.Consumer;

/** An attempt or greeting that waits for its device's connection, for as long as its caller's patience lasts. */
final class Connecting extends Timers.Timer {
    private final Call call;
    private final Consumer<DeviceConnection> use;
    private final Consumer<Boolean> failed;
    private final long since = System.nanoTime();
    private boolean over;

    /** {@code failed} is told whether the client goes on. */
    Connecting(Call call, Consumer<DeviceConnection> use, Consumer<Boolean> failed) {
        this.call = call;
        this.use = use;
        this.failed = failed;
    }

    void start(DeviceConnection connection) {
        boolean first =
                call.retrying instanceof OurRetrying ours && ours.intention().number() == 1;
        connection.whenDialed(first, how -> dialed(connection, how));
        if (!over) {
            call.lane.timers.set(this, call.plannedAt + call.ask.record().getPatienceMs() * 1_000_000L);
        }
    }

    @Override
    void fire() {
        over = true;
        failed.accept(false);
    }

    private void dialed(DeviceConnection connection, Dial how) {
        if (over) {
            return;
        }
        over = true;
        cancel();
        long now = System.nanoTime();
        if (how == Dial.OPENED && !call.retrying.isLate(now - since)) {
            use.accept(connection);
        } else {
            failed.accept(call.retrying.dialFailed(how, now - since, now));
        }
    }
}

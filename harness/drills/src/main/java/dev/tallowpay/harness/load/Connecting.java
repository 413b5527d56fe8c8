package dev.tallowpay.harness.load;

import dev.tallowpay.client.Survey;
import dev.tallowpay.harness.load.http.OwnConnection;
import dev.tallowpay.harness.load.http.OwnConnection.Dial;
import java.util.function.Consumer;

/** An attempt that waits for its device's own connection to be made. */
final class Connecting extends Timers.Timer implements Consumer<Dial> {
    private final Call call;
    private final Send send;
    private final OwnConnection connection;
    private final long since = System.nanoTime();

    Connecting(Call call, Send send, OwnConnection connection) {
        this.call = call;
        this.send = send;
        this.connection = connection;
    }

    void start() {
        call.lane.timers.set(this, since + Survey.OVERDUE_NANOS);
        connection.whenDialed(this);
    }

    @Override
    void fire() {
        call.retrying.dialOverdue(System.nanoTime());
    }

    @Override
    public void accept(Dial how) {
        cancel();
        long now = System.nanoTime();
        if (how == Dial.OPENED && !call.retrying.isLate(now - since)) {
            connection.send(send);
        } else {
            call.unsent(call.retrying.dialFailed(how, now - since, now));
        }
    }
}

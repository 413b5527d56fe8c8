package dev.tallowpay.harness.load;

import dev.tallowpay.client.Survey;
import dev.tallowpay.harness.load.http.OwnConnection;
import dev.tallowpay.harness.load.http.OwnConnection.Dial;
import java.util.function.Consumer;

/**
 * The questions that a device puts to a gateway below HTTP. One that has connections of its own makes a new one for
 * each, as our client does. The reply is given if and when it comes.
 */
record Knocking(Lane lane, boolean ownConnection) {
    void ping(int gateway, Runnable onReply) {
        if (ownConnection) {
            dial(
                    gateway,
                    connection -> connection.ping(() -> {
                        connection.close();
                        onReply.run();
                    }));
        } else {
            lane.gateway(gateway).ping(onReply);
        }
    }

    void askForRoom(int gateway, Consumer<Boolean> onReply) {
        if (ownConnection) {
            dial(
                    gateway,
                    connection -> connection.askForRoom(room -> {
                        connection.close();
                        onReply.accept(room);
                    }));
        } else {
            lane.gateway(gateway).askForRoom(onReply);
        }
    }

    private void dial(int gateway, Consumer<OwnConnection> ask) {
        OwnConnection connection = lane.switchboard.dial(gateway);
        lane.timers.set(Timers.of(connection::close), System.nanoTime() + Survey.REPLY_WITHIN_NANOS);
        connection.whenDialed(how -> {
            if (how == Dial.OPENED) {
                ask.accept(connection);
            }
        });
    }
}

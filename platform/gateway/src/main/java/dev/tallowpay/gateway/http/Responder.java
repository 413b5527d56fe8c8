package dev.tallowpay.gateway.http;

import java.util.function.Consumer;

/** Takes one request's answer, on the loop that handled it, to the loop that has its connection by then. */
abstract class Responder implements Consumer<Outbound> {
    private static final int LONG_BODY_BYTES = 16 << 10;

    private final Connection connection;

    Responder(Connection connection) {
        this.connection = connection;
    }

    @Override
    public final void accept(Outbound answer) {
        if (connection.onOwnLoop()) {
            deliver(answer);
        } else {
            connection.execute(() -> deliver(answer));
        }
    }

    /** One turn can have more long answers than the heap holds, so they do not wait for its end to be sent and counted. */
    private void deliver(Outbound answer) {
        send(answer);
        if (answer.body().length >= LONG_BODY_BYTES) {
            connection.flush();
            connection.all().enforceHeldLimit();
        }
    }

    abstract void send(Outbound answer);
}

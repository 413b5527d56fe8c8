package dev.tallowpay.gateway.http;

import java.util.function.Consumer;

/** Takes one request's answer, on the loop that handled it, to the loop that has its connection by then. */
abstract class Responder implements Consumer<Outbound> {
    private final Connection connection;

    Responder(Connection connection) {
        this.connection = connection;
    }

    @Override
    public final void accept(Outbound answer) {
        if (connection.onOwnLoop()) {
            send(answer);
        } else {
            connection.execute(() -> send(answer));
        }
    }

    abstract void send(Outbound answer);
}

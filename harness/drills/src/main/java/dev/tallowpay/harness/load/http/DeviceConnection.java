package dev.tallowpay.harness.load.http;

import dev.tallowpay.client.connection.Connection;
import java.util.function.Consumer;

/** A device's connection, over which the client library's own logic watches. */
public abstract class DeviceConnection extends Connection {
    DeviceConnection(int gateway) {
        super(gateway);
    }

    public final boolean awaitsDial() {
        return dialing();
    }

    public abstract void send(Exchange exchange);

    /** Gives the answer if and when the gateway's process replies. */
    public abstract void askForRoom(Consumer<Boolean> onReply);
}

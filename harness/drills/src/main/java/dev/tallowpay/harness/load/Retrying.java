package dev.tallowpay.harness.load;

import dev.tallowpay.client.Outcome;
import dev.tallowpay.client.connection.Connections;
import dev.tallowpay.client.connection.Dial;
import dev.tallowpay.client.connection.Welcome;
import dev.tallowpay.harness.load.http.Answer;
import dev.tallowpay.harness.load.http.DeviceConnection;
import dev.tallowpay.harness.load.http.Outgoing;

/** A client's decisions for one request. The reports return whether another attempt is due. */
interface Retrying {
    int gateway();

    long dueAt();

    /** The time that the servers are told, or must assume, an attempt sent now has. */
    long budgetMillis(long now);

    /** How long the device waits for the answer to an attempt sent now. */
    long timeoutNanos(long now);

    void addHeaders(Outgoing request, long now);

    /** The connection for what is due, on a {@link Device}. */
    default DeviceConnection connection(Connections<DeviceConnection> device) {
        return device.to(gateway());
    }

    /** Whether what is due is not an attempt, but a question to the gateway, whose end goes to {@link #greeted}. */
    default boolean greetsFirst() {
        return false;
    }

    default boolean greeted(Welcome welcome, long now) {
        return true;
    }

    boolean answered(Outcome outcome, Answer answer, Body body, long now);

    boolean silent(long now);

    /** The attempt's stream or connection was closed on it, after it had been under way for so long. */
    default boolean disconnected(long ageNanos, long now) {
        return silent(now);
    }

    boolean unreachable(long now);

    /** Whether a device's connection that took so long to make must not carry the attempt. */
    default boolean isLate(long tookNanos) {
        return false;
    }

    /** Such a connection could not be made, or was late. */
    default boolean dialFailed(Dial how, long tookNanos, long now) {
        return unreachable(now);
    }
}

package dev.tallowpay.client;

import dev.tallowpay.client.connection.Connections;
import dev.tallowpay.client.connection.Home;
import dev.tallowpay.client.http.HttpConnection;
import dev.tallowpay.client.http.HttpTransport;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** What the calls of one client share. The connections are used only on the transport's loop. */
final class Gateways {
    final ClientSettings settings;
    final HttpTransport transport;
    final Connections<HttpConnection> connections;

    /** How far each gateway's clock is known to be ahead of this machine's. Used only on the loop. */
    final long[] clockOffsetsMillis;

    Gateways(ClientSettings settings, RandomGenerator random) {
        this.settings = settings;
        this.transport = new HttpTransport(settings.gateways(), settings.tls(), random);
        this.connections = new Connections<>(transport, new Home(transport.gateways(), random, transport.nanos()));
        this.clockOffsetsMillis = new long[transport.gateways()];
    }

    Gateways(ClientSettings settings) {
        this(settings, new SplittableRandom());
    }
}

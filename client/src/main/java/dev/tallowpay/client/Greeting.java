package dev.tallowpay.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;

/** Shows that a gateway's process is running, without making a request. java.net.http has no way to send a PING. */
final class Greeting {
    /** The HTTP/2 preface and an empty SETTINGS frame, which a server must answer with its own. */
    private static final byte[] HELLO = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0".getBytes(US_ASCII);

    private static final int TIMEOUT_MILLIS = (int) TimeUnit.NANOSECONDS.toMillis(Survey.REPLY_WITHIN_NANOS);

    private Greeting() {}

    /** Blocks, and says whether the gateway returned the greeting. A TLS handshake is greeting enough. */
    static boolean returned(URI gateway, SSLContext tls) {
        boolean secure = gateway.getScheme().equals("https");
        int defaultPort = secure ? 443 : 80;
        int port = gateway.getPort() >= 0 ? gateway.getPort() : defaultPort;
        try (Socket socket = secure ? tls.getSocketFactory().createSocket() : new Socket()) {
            socket.connect(new InetSocketAddress(gateway.getHost(), port), TIMEOUT_MILLIS);
            socket.setSoTimeout(TIMEOUT_MILLIS);
            if (socket instanceof SSLSocket handshaking) {
                handshaking.startHandshake();
                return true;
            }
            socket.getOutputStream().write(HELLO);
            return socket.getInputStream().read() >= 0;
        } catch (IOException e) {
            return false;
        }
    }
}

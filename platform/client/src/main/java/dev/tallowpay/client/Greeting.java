package dev.tallowpay.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tallowpay.overload.RetryPlan;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.PushbackInputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/**
 * The opening of an HTTP/2 connection, which shows that a gateway's process is running without making a request.
 * java.net.http has no way to send a PING or a setting.
 */
final class Greeting {
    private static final byte[] PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII);
    private static final int FRAME_HEAD_BYTES = 9;
    private static final int SETTING_BYTES = 6;
    private static final int SETTINGS = 4;
    private static final int ACK = 1;

    /** A gateway has given its answer well within this many frames, and none of them is longer. */
    private static final int MOST_FRAMES = 8;

    private static final int LONGEST_FRAME_BYTES = 256;

    private static final int TIMEOUT_MILLIS = (int) TimeUnit.NANOSECONDS.toMillis(Survey.REPLY_WITHIN_NANOS);

    private Greeting() {}

    /** Blocks. Unless it asks for room, any reply is {@link Welcome#UNSAID}. */
    static Welcome send(URI gateway, SSLContext tls, boolean askForRoom) {
        return send(gateway, tls, askForRoom, () -> {});
    }

    /** Also tells when the TCP handshake is over, which needs only the gateway's kernel. */
    static Welcome send(URI gateway, SSLContext tls, boolean askForRoom, Runnable onConnected) {
        boolean secure = gateway.getScheme().equals("https");
        int defaultPort = secure ? 443 : 80;
        int port = gateway.getPort() >= 0 ? gateway.getPort() : defaultPort;
        try (Socket socket = secure ? tls.getSocketFactory().createSocket() : new Socket()) {
            socket.connect(new InetSocketAddress(gateway.getHost(), port), TIMEOUT_MILLIS);
            onConnected.run();
            socket.setSoTimeout(TIMEOUT_MILLIS);
            if (socket instanceof SSLSocket handshaking) {
                SSLParameters parameters = handshaking.getSSLParameters();
                parameters.setApplicationProtocols(new String[] {"h2", "http/1.1"});
                handshaking.setSSLParameters(parameters);
            }
            socket.getOutputStream().write(hello(askForRoom));
            var in = new PushbackInputStream(socket.getInputStream());
            int first = in.read();
            if (first < 0) {
                return Welcome.NONE;
            }
            in.unread(first);
            return askForRoom ? answer(new DataInputStream(in)) : Welcome.UNSAID;
        } catch (IOException e) {
            return Welcome.NONE;
        }
    }

    private static byte[] hello(boolean askForRoom) {
        int length = askForRoom ? SETTING_BYTES : 0;
        ByteBuffer hello = ByteBuffer.allocate(PREFACE.length + FRAME_HEAD_BYTES + length)
                .put(PREFACE)
                .putInt(length << 8 | SETTINGS)
                .put((byte) 0)
                .putInt(0);
        return (askForRoom ? hello.putChar(RetryPlan.ROOM_SETTING).putInt(1) : hello).array();
    }

    /** The answer is a setting of the gateway's own, which comes before it acknowledges ours. */
    private static Welcome answer(DataInputStream in) {
        try {
            for (int frames = 0; frames < MOST_FRAMES; frames++) {
                int lengthAndType = in.readInt();
                int length = lengthAndType >>> 8;
                boolean settings = (lengthAndType & 0xff) == SETTINGS;
                if (length > LONGEST_FRAME_BYTES || ((in.readByte() & ACK) != 0 && settings)) {
                    break;
                }
                in.skipNBytes(Integer.BYTES);
                ByteBuffer payload = ByteBuffer.wrap(in.readNBytes(length));
                while (settings && payload.remaining() >= SETTING_BYTES) {
                    boolean room = payload.getChar() == RetryPlan.ROOM_SETTING;
                    int value = payload.getInt();
                    if (room) {
                        return value == 0 ? Welcome.NO_ROOM : Welcome.ROOM;
                    }
                }
            }
            return Welcome.UNSAID;
        } catch (IOException notHttp2) {
            return Welcome.UNSAID;
        }
    }
}

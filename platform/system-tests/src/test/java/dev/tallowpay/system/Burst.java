package dev.tallowpay.system;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;

/** Many requests at once, each on a connection of its own and with the longest deadline. */
final class Burst {
    private static final int REQUESTS = 1_200;

    private final List<Socket> sockets = new ArrayList<>();

    /** Returns once all have been sent. */
    Burst(TestCluster cluster, IntFunction<String> subject, String request, IntFunction<String> body)
            throws IOException {
        URI gateway = cluster.gateway(0).url();
        for (int n = 0; n < REQUESTS; n++) {
            String content = body.apply(n);
            String whole = String.join(
                    "\r\n",
                    request + " HTTP/1.1",
                    "Host: test",
                    "Authorization: Bearer " + cluster.control().token(subject.apply(n), Duration.ofDays(1)),
                    "Idempotency-Key: " + UUID.randomUUID(),
                    "Deadline-Ms: 30000",
                    "Content-Length: " + content.length(),
                    "",
                    content);
            sockets.add(new Socket(gateway.getHost(), gateway.getPort()));
            try {
                sockets.getLast().getOutputStream().write(whole.getBytes(US_ASCII));
            } catch (SocketException _) {
                // It was dropped, which its status will say.
            }
        }
    }

    /** Waits for the answers. A connection that was dropped has the status 0. */
    List<Integer> statuses() throws IOException {
        List<Integer> statuses = new ArrayList<>();
        for (Socket socket : sockets) {
            try (socket) {
                socket.setSoTimeout(90_000);
                String[] line =
                        new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), US_ASCII).split(" ", 2);
                statuses.add(line.length == 2 ? Integer.parseInt(line[1]) : 0);
            } catch (SocketException _) {
                statuses.add(0);
            }
        }
        return statuses;
    }
}

package com.example.check;

import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Relays the connections to one service, and counts the requests on the wire. So it sees hidden retries too, and
 * it sees a request to a frozen service when it is sent, not when it is read.
 */
final class Tap {
    enum Protocol {
        HTTP_1 {
            @Override
            void count(InputStream in, Runnable request) {
                new BufferedReader(new InputStreamReader(in, StandardCharsets.ISO_8859_1))
                        .lines()
                        .filter(line -> line.endsWith(" HTTP/1.1"))
                        .forEach(line -> request.run());
            }
        },
        HTTP_2 {
            private static final int PREFACE_BYTES = 24;
            private static final int FLAGS_AND_STREAM_BYTES = 5;
            private static final int HEADERS = 1;

            @Override
            void count(InputStream in, Runnable request) throws IOException {
                var frames = new DataInputStream(new BufferedInputStream(in));
                frames.readNBytes(PREFACE_BYTES);
                while (true) {
                    int lengthAndType = frames.readInt();
                    frames.readNBytes(FLAGS_AND_STREAM_BYTES + (lengthAndType >>> 8));
                    if ((lengthAndType & 0xff) == HEADERS) {
                        request.run();
                    }
                }
            }
        };

        abstract void count(InputStream in, Runnable request) throws IOException;
    }

    private interface Relay {
        void run() throws IOException;
    }

    private final ExecutorService threads = Executors.newCachedThreadPool(task -> {
        var thread = new Thread(task);
        thread.setDaemon(true);
        return thread;
    });
    private final ServerSocket listener = new ServerSocket(0, 1024, InetAddress.getLoopbackAddress());
    private final Events attempts = new Events();

    Tap(Protocol protocol, int servicePort) throws IOException {
        threads.submit(() -> {
            while (true) {
                Socket caller = listener.accept();
                threads.execute(() -> until(caller, () -> relay(protocol, caller, servicePort)));
            }
        });
    }

    int port() {
        return listener.getLocalPort();
    }

    Events attempts() {
        return attempts;
    }

    private void relay(Protocol protocol, Socket caller, int servicePort) throws IOException {
        try (var service = new Socket(InetAddress.getLoopbackAddress(), servicePort)) {
            caller.setTcpNoDelay(true);
            service.setTcpNoDelay(true);
            threads.execute(() -> until(caller, () -> service.getInputStream().transferTo(caller.getOutputStream())));
            InputStream passedOn = new FilterInputStream(caller.getInputStream()) {
                @Override
                public int read(byte[] bytes, int offset, int length) throws IOException {
                    int read = super.read(bytes, offset, length);
                    service.getOutputStream().write(bytes, offset, Math.max(0, read));
                    return read;
                }
            };
            protocol.count(passedOn, () -> attempts.add(System.nanoTime()));
        }
    }

    private static void until(Socket socket, Relay relay) {
        try (socket) {
            relay.run();
        } catch (IOException | UncheckedIOException hungUp) {
            // Either end may hang up at any time, and closing the socket tells the other.
        }
    }
}

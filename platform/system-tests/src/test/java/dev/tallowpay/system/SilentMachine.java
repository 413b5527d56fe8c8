package dev.tallowpay.system;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** A port whose queue of two is full, so that it drops every SYN, as a dead machine does. */
record SilentMachine(ServerSocket port, Socket first, Socket second) implements Closeable {
    static SilentMachine start() throws IOException {
        var port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        return new SilentMachine(
                port,
                new Socket(port.getInetAddress(), port.getLocalPort()),
                new Socket(port.getInetAddress(), port.getLocalPort()));
    }

    String address() {
        return "127.0.0.1:" + port.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        port.close();
        first.close();
        second.close();
    }
}

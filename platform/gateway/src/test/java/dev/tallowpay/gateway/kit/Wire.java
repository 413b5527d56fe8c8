package dev.tallowpay.gateway.kit;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.util.Optional;

/** A client that does exactly what it is told, on a blocking socket. */
public abstract class Wire implements AutoCloseable {
    public final Socket socket;
    final DataInputStream in;

    Wire(Socket socket) throws IOException {
        this.socket = socket;
        socket.setSoTimeout(30_000);
        socket.setTcpNoDelay(true);
        this.in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 16));
    }

    /** The bytes of the next request on this connection. */
    public abstract byte[] encode(Call call) throws IOException;

    public abstract Answer read() throws IOException;

    public void skipAnswer() throws IOException {
        read();
    }

    /** The next answer, or nothing if the server has ended a request without one. */
    public Optional<Answer> readUnlessAbandoned() throws IOException {
        try {
            return readOrReset();
        } catch (EOFException | SocketException closed) {
            return Optional.empty();
        }
    }

    Optional<Answer> readOrReset() throws IOException {
        return Optional.of(read());
    }

    public synchronized void write(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    public void send(Call call) throws IOException {
        write(encode(call));
    }

    public Answer call(Call call) throws IOException {
        send(call);
        return read();
    }

    /** Discards input until the server closes the connection, and throws if it does not. */
    public void awaitClose() throws IOException {
        try {
            in.readAllBytes();
        } catch (SocketException reset) {
            socket.close();
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}

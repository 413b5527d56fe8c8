package dev.tallowpay.harness.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tallowpay.gateway.http2.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Settings;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;

/** Gives every request with a body the same answer, without reading it, so that it outruns any generator. */
final class CannedGateway implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final ByteBuf fields = Unpooled.buffer();
    private final byte[] body;

    /** The headers are names and values in turn. */
    CannedGateway(String body, String... headers) throws IOException {
        this.body = body.getBytes(US_ASCII);
        for (int i = 0; i < headers.length; i += 2) {
            fields.writeByte(0);
            for (String text : List.of(headers[i], headers[i + 1])) {
                fields.writeByte(text.length()).writeCharSequence(text, US_ASCII);
            }
        }
        Thread.ofPlatform().daemon().name("canned").start(this::accept);
    }

    URI url() {
        return URI.create("http://127.0.0.1:" + listener.getLocalPort());
    }

    private void accept() {
        try (Socket socket = listener.accept()) {
            Thread.ofPlatform().daemon().name("canned").start(this::accept);
            socket.setTcpNoDelay(true);
            serve(socket);
        } catch (IOException closed) {
            // By either side, which is how a conversation ends.
        }
    }

    private void serve(Socket socket) throws IOException {
        var in = new Input(socket);
        var frames = new DataInputStream(in);
        ByteBuf out = Unpooled.buffer();
        Frames.settings(out, new Http2Settings());
        Frames.windowUpdate(out, 1 << 30);
        frames.skipNBytes(Http2CodecUtil.connectionPrefaceBuf().readableBytes());
        while (!listener.isClosed()) {
            if (in.drained()) {
                out.readBytes(socket.getOutputStream(), out.readableBytes()).clear();
            }
            int lengthAndType = frames.readInt();
            frames.readByte();
            int stream = frames.readInt();
            frames.skipNBytes(lengthAndType >>> 8);
            if ((byte) lengthAndType == Http2FrameTypes.DATA) {
                out.writeMedium(fields.readableBytes())
                        .writeByte(Http2FrameTypes.HEADERS)
                        .writeByte(Http2Flags.END_HEADERS)
                        .writeInt(stream);
                out.writeBytes(fields, 0, fields.readableBytes());
                Frames.data(out, stream, body, 0, body.length);
            }
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private static final class Input extends BufferedInputStream {
        Input(Socket socket) throws IOException {
            super(socket.getInputStream(), 1 << 16);
        }

        boolean drained() {
            return pos == count;
        }
    }
}

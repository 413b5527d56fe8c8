package dev.tallowpay.gateway.kit;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** HTTP/2 by prior knowledge. It opens its own windows wide, and ignores the server's. */
public final class Http2Wire extends Wire {
    public record Frame(byte type, int flags, int stream, ByteBuffer payload) {
        public boolean isPingReply() {
            return type == Http2FrameTypes.PING && (flags & Http2Flags.ACK) != 0;
        }
    }

    private static final int MAX_FRAME_BYTES = 16_384;

    /** The last stream id of each GOAWAY, and the error code of each RST_STREAM, read so far. */
    public final List<Integer> goAways = new ArrayList<>();

    public final List<Integer> resets = new ArrayList<>();

    private final Http2HeadersEncoder encoder;
    private final DefaultHttp2HeadersDecoder decoder = new DefaultHttp2HeadersDecoder();
    private final Map<Integer, Map<String, String>> headers = new HashMap<>();
    private final Map<Integer, ByteArrayOutputStream> bodies = new HashMap<>();
    private int lastStream = -1;
    private int unacknowledged;

    /** Most clients use Huffman coding for every header; Netty's only for very long ones. */
    public Http2Wire(Socket socket, boolean huffman) throws IOException {
        this(socket, huffman, 1 << 30);
    }

    public Http2Wire(Socket socket, boolean huffman, int addedWindowBytes) throws IOException {
        super(socket);
        encoder = new DefaultHttp2HeadersEncoder(Http2HeadersEncoder.NEVER_SENSITIVE, true, 16, huffman ? 0 : 1 << 20);
        write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
        write(frame(Http2FrameTypes.SETTINGS, 0, 0, new byte[] {0, 4, 0x10, 0, 0, 0}));
        write(frame(Http2FrameTypes.WINDOW_UPDATE, 0, 0, int32(addedWindowBytes)));
    }

    @Override
    public byte[] encode(Call call) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bytes.write(encodeHeaders(call));
        byte[] body = call.body();
        for (int at = 0; at < body.length; at += MAX_FRAME_BYTES) {
            int end = Math.min(body.length, at + MAX_FRAME_BYTES);
            int flags = end == body.length ? Http2Flags.END_STREAM : 0;
            bytes.write(frame(Http2FrameTypes.DATA, flags, lastStream, Arrays.copyOfRange(body, at, end)));
        }
        return bytes.toByteArray();
    }

    public byte[] encodeHeaders(Call call) throws IOException {
        lastStream += 2;
        Http2Headers head = new DefaultHttp2Headers(false)
                .method(call.method())
                .scheme("http")
                .authority("test")
                .path(call.target());
        call.headers().forEach(header -> head.add(header.getKey(), header.getValue()));
        ByteBuf block = Unpooled.buffer();
        try {
            encoder.encodeHeaders(lastStream, head, block);
        } catch (Http2Exception e) {
            throw new IOException(e);
        }
        int flags = Http2Flags.END_HEADERS | (call.body().length == 0 ? Http2Flags.END_STREAM : 0);
        return frame(Http2FrameTypes.HEADERS, flags, lastStream, ByteBufUtil.getBytes(block));
    }

    public void cancelLast() throws IOException {
        write(frame(Http2FrameTypes.RST_STREAM, 0, lastStream, int32(8)));
    }

    /** Waits until the server has read all that was sent. No answer may be on its way. */
    public void awaitRead() throws IOException {
        write(frame(Http2FrameTypes.PING, 0, 0, new byte[Long.BYTES]));
        Frame frame;
        do {
            frame = readFrame();
        } while (!frame.isPingReply());
    }

    /** The next answer to end, on whichever stream. */
    @Override
    public Answer read() throws IOException {
        Optional<Answer> answer;
        do {
            answer = readOrReset();
        } while (answer.isEmpty());
        return answer.get();
    }

    @Override
    Optional<Answer> readOrReset() throws IOException {
        while (true) {
            Frame frame = readFrame();
            if (frame.type() == Http2FrameTypes.RST_STREAM) {
                return Optional.empty();
            }
            if (frame.type() <= Http2FrameTypes.HEADERS && (frame.flags() & Http2Flags.END_STREAM) != 0) {
                Map<String, String> head = requireNonNull(headers.remove(frame.stream()));
                String body = requireNonNull(bodies.remove(frame.stream())).toString(UTF_8);
                return Optional.of(new Answer(Integer.parseInt(requireNonNull(head.get(":status"))), head, body));
            }
        }
    }

    /** The gateway adds nothing to our header table, so its answers need no decoding. */
    @Override
    public void skipAnswer() throws IOException {
        for (boolean ended = false; !ended; ) {
            int lengthAndType = in.readInt();
            int flags = in.readUnsignedByte();
            int stream = in.readInt();
            byte type = (byte) lengthAndType;
            if (type > Http2FrameTypes.HEADERS) {
                onFrame(type, flags, stream, in.readNBytes(lengthAndType >>> 8));
            } else {
                in.skipNBytes(lengthAndType >>> 8);
                unacknowledged += lengthAndType >>> 8;
                ended = (flags & Http2Flags.END_STREAM) != 0;
            }
        }
    }

    public Frame readFrame() throws IOException {
        int lengthAndType = in.readInt();
        int flags = in.readUnsignedByte();
        int stream = in.readInt();
        byte[] payload = new byte[lengthAndType >>> 8];
        in.readFully(payload);
        onFrame((byte) lengthAndType, flags, stream, payload);
        return new Frame((byte) lengthAndType, flags, stream, ByteBuffer.wrap(payload));
    }

    private void onFrame(byte type, int flags, int stream, byte[] payload) throws IOException {
        switch (type) {
            case Http2FrameTypes.HEADERS -> {
                headers.put(stream, decode(stream, payload));
                bodies.put(stream, new ByteArrayOutputStream());
            }
            case Http2FrameTypes.DATA -> {
                requireNonNull(bodies.get(stream)).write(payload);
                unacknowledged += payload.length;
                if (unacknowledged > 1 << 28) {
                    write(frame(Http2FrameTypes.WINDOW_UPDATE, 0, 0, int32(unacknowledged)));
                    unacknowledged = 0;
                }
            }
            case Http2FrameTypes.SETTINGS, Http2FrameTypes.PING -> {
                if ((flags & Http2Flags.ACK) == 0 && !socket.isOutputShutdown()) {
                    write(frame(type, Http2Flags.ACK, 0, type == Http2FrameTypes.PING ? payload : new byte[0]));
                }
            }
            case Http2FrameTypes.GO_AWAY -> goAways.add(ByteBuffer.wrap(payload).getInt());
            case Http2FrameTypes.RST_STREAM ->
                resets.add(ByteBuffer.wrap(payload).getInt());
            default -> {}
        }
    }

    private Map<String, String> decode(int stream, byte[] block) throws IOException {
        Map<String, String> head = new HashMap<>();
        try {
            decoder.decodeHeaders(stream, Unpooled.wrappedBuffer(block))
                    .forEach(header -> head.put(
                            header.getKey().toString(), header.getValue().toString()));
        } catch (Http2Exception e) {
            throw new IOException(e);
        }
        return head;
    }

    public static byte[] frame(byte type, int flags, int stream, byte[] payload) {
        return ByteBuffer.allocate(9 + payload.length)
                .putInt((payload.length << 8) | type)
                .put((byte) flags)
                .putInt(stream)
                .put(payload)
                .array();
    }

    public static byte[] int32(int value) {
        return ByteBuffer.allocate(4).putInt(value).array();
    }
}

package dev.tallowpay.gateway.http2;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;
import static io.netty.handler.codec.http2.Http2CodecUtil.PRIORITY_ENTRY_LENGTH;
import static io.netty.handler.codec.http2.Http2CodecUtil.SETTING_ENTRY_LENGTH;
import static io.netty.handler.codec.http2.Http2Error.ENHANCE_YOUR_CALM;
import static io.netty.handler.codec.http2.Http2Error.FRAME_SIZE_ERROR;
import static io.netty.handler.codec.http2.Http2Error.PROTOCOL_ERROR;
import static io.netty.handler.codec.http2.Http2Exception.connectionError;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.HashSet;
import java.util.Set;

/**
 * Splits input into frames and checks their form (RFC 9113, section 6). It keeps no state: a frame, or a header block
 * of several, is left in the buffer until it is whole. Any fault is an error of the whole connection.
 */
public final class FrameReader {
    /** Above the API's own limit, so that headers a little too large get a problem document. */
    public static final int MAX_HEADER_BLOCK_BYTES = 32 * 1024;

    /** A block is looked through again whenever more of it comes, so it may not come in countless pieces. */
    private static final int MAX_CONTINUATIONS = 16;

    /** Takes the frames that matter to either end. Priorities and unknown types are dropped. */
    public interface Listener {
        /** The block is the listener's to keep, and must go through its {@link HeaderDecoder}. */
        void onHeaders(int stream, byte[] block, boolean last) throws Http2Exception;

        /** {@code data} is valid during the call. {@code windowBytes} is what the frame took from the windows. */
        void onData(int stream, ByteBuf data, int windowBytes, boolean last) throws Http2Exception;

        void onReset(int stream) throws Http2Exception;

        void onSettings(Http2Settings settings) throws Http2Exception;

        void onPing(long data, boolean ack);

        void onGoAway(int lastStream);

        void onWindowUpdate(int stream, int bytes) throws Http2Exception;
    }

    private FrameReader() {}

    /** Takes all the whole frames off the buffer. */
    public static void read(ByteBuf in, Listener listener) throws Http2Exception {
        for (int end = endOfUnit(in, in.readerIndex()); end >= 0; end = endOfUnit(in, end)) {
            int at = in.readerIndex();
            int limit = in.writerIndex();
            try {
                dispatch(in, at, end, listener);
            } finally {
                in.setIndex(end, limit);
            }
        }
    }

    /** Looks ahead for the streams that are reset by a whole frame in the buffer. */
    public static Set<Integer> resetsIn(ByteBuf in) throws Http2Exception {
        Set<Integer> streams = new HashSet<>();
        for (int at = in.readerIndex(), end = endOfFrame(in, at); end >= 0; at = end, end = endOfFrame(in, at)) {
            if (type(in, at) == Http2FrameTypes.RST_STREAM) {
                streams.add(stream(in, at));
            }
        }
        return streams;
    }

    /** Reads the payload of a SETTINGS frame. */
    public static Http2Settings settings(ByteBuf payload) throws Http2Exception {
        checkSize(payload.readableBytes() % SETTING_ENTRY_LENGTH == 0);
        Http2Settings settings = new Http2Settings();
        try {
            while (payload.isReadable()) {
                settings.put(payload.readChar(), Long.valueOf(payload.readUnsignedInt()));
            }
        } catch (IllegalArgumentException outOfRange) {
            throw connectionError(PROTOCOL_ERROR, outOfRange, "a setting is out of range");
        }
        return settings;
    }

    /** The end of the frame that starts here, with its continuations; or -1 if that has not all come. */
    private static int endOfUnit(ByteBuf in, int start) throws Http2Exception {
        int end = endOfFrame(in, start);
        if (end < 0 || type(in, start) != Http2FrameTypes.HEADERS) {
            return end;
        }
        for (int at = start, pieces = 0; !flagged(in, at, Http2Flags.END_HEADERS); ) {
            at = end;
            end = endOfFrame(in, at);
            if (end < 0) {
                break;
            }
            check(type(in, at) == Http2FrameTypes.CONTINUATION && stream(in, at) == stream(in, start));
            if (++pieces > MAX_CONTINUATIONS || end - start > MAX_HEADER_BLOCK_BYTES) {
                throw connectionError(ENHANCE_YOUR_CALM, "a header block is too large");
            }
        }
        return end;
    }

    private static int endOfFrame(ByteBuf in, int at) throws Http2Exception {
        if (in.writerIndex() - at < FRAME_HEADER_LENGTH) {
            return -1;
        }
        int length = length(in, at);
        checkSize(length <= DEFAULT_MAX_FRAME_SIZE);
        int end = at + FRAME_HEADER_LENGTH + length;
        return end <= in.writerIndex() ? end : -1;
    }

    private static void dispatch(ByteBuf in, int at, int end, Listener listener) throws Http2Exception {
        int length = length(in, at);
        int stream = stream(in, at);
        int payload = at + FRAME_HEADER_LENGTH;
        switch (type(in, at)) {
            case Http2FrameTypes.HEADERS -> {
                check(stream != 0);
                listener.onHeaders(stream, headerBlock(in, at, end), flagged(in, at, Http2Flags.END_STREAM));
            }
            case Http2FrameTypes.DATA -> {
                check(stream != 0);
                boolean last = flagged(in, at, Http2Flags.END_STREAM);
                int padding = padding(in, at, 0);
                in.setIndex(padding == 0 ? payload : payload + 1, end - Math.max(0, padding - 1));
                listener.onData(stream, in, length, last);
            }
            case Http2FrameTypes.RST_STREAM -> {
                check(stream != 0);
                checkSize(length == Integer.BYTES);
                listener.onReset(stream);
            }
            case Http2FrameTypes.SETTINGS -> {
                check(stream == 0);
                if (flagged(in, at, Http2Flags.ACK)) {
                    checkSize(length == 0);
                } else {
                    listener.onSettings(settings(in.setIndex(payload, end)));
                }
            }
            case Http2FrameTypes.PING -> {
                check(stream == 0);
                checkSize(length == Long.BYTES);
                listener.onPing(in.getLong(payload), flagged(in, at, Http2Flags.ACK));
            }
            case Http2FrameTypes.GO_AWAY -> {
                check(stream == 0);
                checkSize(length >= 2 * Integer.BYTES);
                listener.onGoAway(in.getInt(payload) & Integer.MAX_VALUE);
            }
            case Http2FrameTypes.WINDOW_UPDATE -> {
                checkSize(length == Integer.BYTES);
                int bytes = in.getInt(payload) & Integer.MAX_VALUE;
                check(bytes != 0);
                listener.onWindowUpdate(stream, bytes);
            }
            case Http2FrameTypes.PRIORITY -> {
                check(stream != 0);
                checkSize(length == PRIORITY_ENTRY_LENGTH);
            }
            case Http2FrameTypes.CONTINUATION, Http2FrameTypes.PUSH_PROMISE -> check(false);
            default -> {}
        }
    }

    private static byte[] headerBlock(ByteBuf in, int start, int end) throws Http2Exception {
        int priority = flagged(in, start, Http2Flags.PRIORITY) ? PRIORITY_ENTRY_LENGTH : 0;
        int padding = padding(in, start, priority);
        int firstLength = length(in, start) - padding - priority;
        int continuations = start + FRAME_HEADER_LENGTH + length(in, start);
        int length = firstLength;
        for (int at = continuations; at < end; at += FRAME_HEADER_LENGTH + length(in, at)) {
            length += length(in, at);
        }
        byte[] block = new byte[length];
        in.getBytes(start + FRAME_HEADER_LENGTH + Math.min(padding, 1) + priority, block, 0, firstLength);
        for (int at = continuations, filled = firstLength; at < end; at += FRAME_HEADER_LENGTH + length(in, at)) {
            in.getBytes(at + FRAME_HEADER_LENGTH, block, filled, length(in, at));
            filled += length(in, at);
        }
        return block;
    }

    /** The frame's padding, with the byte that gives its length. It must leave room for {@code fixedBytes}. */
    private static int padding(ByteBuf in, int at, int fixedBytes) throws Http2Exception {
        int padding = 0;
        if (flagged(in, at, Http2Flags.PADDED)) {
            checkSize(length(in, at) > 0);
            padding = 1 + in.getUnsignedByte(at + FRAME_HEADER_LENGTH);
        }
        check(padding + fixedBytes <= length(in, at));
        return padding;
    }

    private static int length(ByteBuf in, int at) {
        return in.getInt(at) >>> 8;
    }

    private static byte type(ByteBuf in, int at) {
        return in.getByte(at + 3);
    }

    private static boolean flagged(ByteBuf in, int at, int flag) {
        return (in.getByte(at + 4) & flag) != 0;
    }

    private static int stream(ByteBuf in, int at) {
        return in.getInt(at + 5) & Integer.MAX_VALUE;
    }

    private static void check(boolean allowed) throws Http2Exception {
        if (!allowed) {
            throw connectionError(PROTOCOL_ERROR, "a frame is not allowed where it stands");
        }
    }

    private static void checkSize(boolean right) throws Http2Exception {
        if (!right) {
            throw connectionError(FRAME_SIZE_ERROR, "a frame has the wrong size");
        }
    }
}

package dev.tallowpay.gateway.http2;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;
import static io.netty.handler.codec.http2.Http2CodecUtil.PRIORITY_ENTRY_LENGTH;
import static io.netty.handler.codec.http2.Http2CodecUtil.SETTING_ENTRY_LENGTH;
import static io.netty.handler.codec.http2.Http2Error.ENHANCE_YOUR_CALM;
import static io.netty.handler.codec.http2.Http2Error.FRAME_SIZE_ERROR;
import static io.netty.handler.codec.http2.Http2Error.PROTOCOL_ERROR;
import static io.netty.handler.codec.http2.Http2Exception.connectionError;
import static io.netty.handler.codec.http2.Http2Exception.headerListSizeError;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/**
 * Splits input into frames and checks their form (RFC 9113, section 6). It keeps no state: a frame, or a header block
 * of several, is left in the buffer until it is whole. Any fault is an error of the whole connection.
 */
public final class FrameReader {
    /** Above the API's own limit, so that headers a little too large do not end their connection. */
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
        int limit = in.writerIndex();
        for (int at = in.readerIndex(); limit - at >= FRAME_HEADER_LENGTH; ) {
            long head = head(in, at);
            int end = endOfUnit(in, at, head, limit);
            if (end > limit) {
                return;
            }
            try {
                dispatch(in, at, head, end, listener);
            } finally {
                in.setIndex(end, limit);
            }
            at = end;
        }
    }

    /** As {@link #read}, but drops the frames that carry requests, each as soon as it is whole. */
    public static void readControl(ByteBuf in, Listener listener) throws Http2Exception {
        int limit = in.writerIndex();
        for (int at = in.readerIndex(); limit - at >= FRAME_HEADER_LENGTH; ) {
            long head = head(in, at);
            int end = endOfFrame(at, head);
            if (end > limit) {
                return;
            }
            try {
                switch (type(head)) {
                    case Http2FrameTypes.HEADERS, Http2FrameTypes.CONTINUATION, Http2FrameTypes.DATA -> {}
                    default -> dispatch(in, at, head, end, listener);
                }
            } finally {
                in.setIndex(end, limit);
            }
            at = end;
        }
    }

    /** Looks ahead for the streams that are reset by a frame in the buffer. */
    public static Set<Integer> resetsIn(ByteBuf in) throws Http2Exception {
        Set<Integer> streams = new HashSet<>();
        int limit = in.writerIndex();
        for (int at = in.readerIndex(); limit - at >= FRAME_HEADER_LENGTH; ) {
            long head = head(in, at);
            if (type(head) == Http2FrameTypes.RST_STREAM) {
                streams.add(stream(in, at));
            }
            at = endOfFrame(at, head);
        }
        return streams;
    }

    /** Whether at most one header block begins in the buffer. */
    public static boolean beginsOneBlockAtMost(ByteBuf in) throws Http2Exception {
        int blocks = 0;
        for (int at = in.readerIndex(); blocks < 2 && in.writerIndex() - at >= FRAME_HEADER_LENGTH; ) {
            long head = head(in, at);
            blocks += type(head) == Http2FrameTypes.HEADERS ? 1 : 0;
            at = endOfFrame(at, head);
        }
        return blocks < 2;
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

    /** The end of the frame that starts here, with its continuations. It lies past the limit if that has not all come. */
    private static int endOfUnit(ByteBuf in, int start, long first, int limit) throws Http2Exception {
        int end = endOfFrame(start, first);
        if (type(first) != Http2FrameTypes.HEADERS) {
            return end;
        }
        int pieces = 0;
        for (long head = first; !flagged(head, Http2Flags.END_HEADERS); ) {
            if (limit - end < FRAME_HEADER_LENGTH) {
                return limit + 1;
            }
            head = head(in, end);
            check(type(head) == Http2FrameTypes.CONTINUATION && stream(in, end) == stream(in, start));
            end = endOfFrame(end, head);
            if (end - start > MAX_HEADER_BLOCK_BYTES) {
                throw headerListSizeError(stream(in, start), ENHANCE_YOUR_CALM, true, "a header block is too large");
            }
            if (++pieces > MAX_CONTINUATIONS) {
                throw connectionError(ENHANCE_YOUR_CALM, "a header block has too many pieces");
            }
        }
        return end;
    }

    private static int endOfFrame(int at, long head) throws Http2Exception {
        checkSize(length(head) <= DEFAULT_MAX_FRAME_SIZE);
        return at + FRAME_HEADER_LENGTH + length(head);
    }

    private static void dispatch(ByteBuf in, int at, long head, int end, Listener listener) throws Http2Exception {
        int length = length(head);
        int stream = stream(in, at);
        int payload = at + FRAME_HEADER_LENGTH;
        switch (type(head)) {
            case Http2FrameTypes.HEADERS -> {
                check(stream != 0);
                listener.onHeaders(stream, headerBlock(in, at, head, end), flagged(head, Http2Flags.END_STREAM));
            }
            case Http2FrameTypes.DATA -> {
                check(stream != 0);
                boolean last = flagged(head, Http2Flags.END_STREAM);
                int padding = padding(in, at, head, 0);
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
                if (flagged(head, Http2Flags.ACK)) {
                    checkSize(length == 0);
                } else {
                    listener.onSettings(settings(in.setIndex(payload, end)));
                }
            }
            case Http2FrameTypes.PING -> {
                check(stream == 0);
                checkSize(length == Long.BYTES);
                listener.onPing(in.getLong(payload), flagged(head, Http2Flags.ACK));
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
                checkDependency(in, payload, stream);
            }
            case Http2FrameTypes.CONTINUATION, Http2FrameTypes.PUSH_PROMISE -> check(false);
            default -> {}
        }
    }

    private static byte[] headerBlock(ByteBuf in, int start, long head, int end) throws Http2Exception {
        int priority = flagged(head, Http2Flags.PRIORITY) ? PRIORITY_ENTRY_LENGTH : 0;
        int padding = padding(in, start, head, priority);
        byte[] block = new byte[length(head) - padding - priority];
        int fields = start + FRAME_HEADER_LENGTH + Math.min(padding, 1);
        if (priority > 0) {
            checkDependency(in, fields, stream(in, start));
        }
        in.getBytes(fields + priority, block, 0, block.length);
        for (int at = endOfFrame(start, head); at < end; ) {
            int more = length(head(in, at));
            block = Arrays.copyOf(block, block.length + more);
            in.getBytes(at + FRAME_HEADER_LENGTH, block, block.length - more, more);
            at += FRAME_HEADER_LENGTH + more;
        }
        return block;
    }

    /** The frame's padding, with the byte that gives its length. It must leave room for {@code fixedBytes}. */
    private static int padding(ByteBuf in, int at, long head, int fixedBytes) throws Http2Exception {
        int padding = 0;
        if (flagged(head, Http2Flags.PADDED)) {
            checkSize(length(head) > 0);
            padding = 1 + in.getUnsignedByte(at + FRAME_HEADER_LENGTH);
        }
        check(padding + fixedBytes <= length(head));
        return padding;
    }

    /** A frame's length, type and flags. One read of a buffer costs more than all that is done with them. */
    private static long head(ByteBuf in, int at) {
        return in.getLong(at);
    }

    private static int length(long head) {
        return (int) (head >>> 40);
    }

    private static byte type(long head) {
        return (byte) (head >>> 32);
    }

    private static boolean flagged(long head, int flag) {
        return (head >>> 24 & flag) != 0;
    }

    private static int stream(ByteBuf in, int at) {
        return in.getInt(at + 5) & Integer.MAX_VALUE;
    }

    private static void checkDependency(ByteBuf in, int at, int stream) throws Http2Exception {
        check((in.getInt(at) & Integer.MAX_VALUE) != stream);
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

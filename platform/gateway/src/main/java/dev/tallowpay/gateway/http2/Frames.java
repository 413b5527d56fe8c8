package dev.tallowpay.gateway.http2;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.SETTING_ENTRY_LENGTH;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Settings;

/** Appends frames to a buffer, so that all that a turn has for one peer leaves in one write. */
public final class Frames {
    private Frames() {}

    /** The block must fit one frame. */
    public static void headers(ByteBuf out, int stream, HeaderEncoder fields, boolean last) {
        int flags = Http2Flags.END_HEADERS | (last ? Http2Flags.END_STREAM : 0);
        head(out, fields.length, Http2FrameTypes.HEADERS, flags, stream).writeBytes(fields.block, 0, fields.length);
    }

    /** Sends the body from {@code start} up to {@code end}, and ends the stream if that is the end of the body. */
    public static void data(ByteBuf out, int stream, byte[] body, int start, int end) {
        int at = start;
        do {
            int length = Math.min(end - at, DEFAULT_MAX_FRAME_SIZE);
            int flags = at + length == body.length ? Http2Flags.END_STREAM : 0;
            head(out, length, Http2FrameTypes.DATA, flags, stream).writeBytes(body, at, length);
            at += length;
        } while (at < end);
    }

    public static void reset(ByteBuf out, int stream, Http2Error error) {
        head(out, Integer.BYTES, Http2FrameTypes.RST_STREAM, 0, stream).writeInt((int) error.code());
    }

    public static void settings(ByteBuf out, Http2Settings settings) {
        head(out, settings.size() * SETTING_ENTRY_LENGTH, Http2FrameTypes.SETTINGS, 0, 0);
        settings.forEach((id, value) -> out.writeChar(id).writeInt(value.intValue()));
    }

    public static void settingsAck(ByteBuf out) {
        head(out, 0, Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0);
    }

    public static void ping(ByteBuf out, boolean ack, long data) {
        head(out, Long.BYTES, Http2FrameTypes.PING, ack ? Http2Flags.ACK : 0, 0).writeLong(data);
    }

    public static void goAway(ByteBuf out, int lastStream, Http2Error error) {
        head(out, 2 * Integer.BYTES, Http2FrameTypes.GO_AWAY, 0, 0)
                .writeInt(lastStream)
                .writeInt((int) error.code());
    }

    /** Widens the window of the whole connection. */
    public static void windowUpdate(ByteBuf out, int bytes) {
        windowUpdate(out, 0, bytes);
    }

    public static void windowUpdate(ByteBuf out, int stream, int bytes) {
        head(out, Integer.BYTES, Http2FrameTypes.WINDOW_UPDATE, 0, stream).writeInt(bytes);
    }

    private static ByteBuf head(ByteBuf out, int length, byte type, int flags, int stream) {
        return out.writeLong((long) length << 40 | (long) type << 32 | (long) flags << 24 | stream >>> 8)
                .writeByte(stream);
    }
}

package dev.tallowpay.harness.load.http;

import dev.tallowpay.gateway.http2.Frames;
import dev.tallowpay.harness.load.http.Outgoing.Header;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Settings;
import java.net.URI;

/**
 * Encodes a client's requests straight into one buffer, so that a tick's requests cost one write.
 *
 * <p>HPACK's dynamic table is used for header names only. Values are never indexed: they differ from
 * device to device, and separate connections could not have shared them.
 */
final class Http2Frames {
    /** What we let a gateway send, on each stream and on the connection. */
    static final int RECEIVE_WINDOW = 1 << 30;

    // Entries of HPACK's static table (RFC 7541, appendix A).
    private static final int AUTHORITY = 1;
    private static final int METHOD = 2;
    private static final int PATH = 4;
    private static final int SCHEME_HTTP = 6;
    private static final int SCHEME_HTTPS = 7;
    private static final int STATIC_ENTRIES = 61;

    private static final int INDEXED = 0x80;
    private static final int ADD_TO_TABLE = 0x40;
    private static final int NAME_PREFIX = 0x0f;
    private static final int LENGTH_PREFIX = 0x7f;

    private final int scheme;
    private final String authority;

    /** For each header, how many names were in the table once it had been added; 0 until then. */
    private final int[] addedAs = new int[Header.ALL.length];

    private int added;

    Http2Frames(URI url) {
        scheme = url.getScheme().equals("https") ? SCHEME_HTTPS : SCHEME_HTTP;
        authority = url.getRawAuthority();
    }

    static void preface(ByteBuf out) {
        out.writeBytes(Http2CodecUtil.connectionPrefaceBuf());
        Frames.settings(out, new Http2Settings().initialWindowSize(RECEIVE_WINDOW));
        Frames.windowUpdate(out, RECEIVE_WINDOW);
    }

    void request(ByteBuf out, int stream, Outgoing request) {
        int bodyBytes = request.body.length();
        Ascii frames = request.scratch.clear();
        head(
                frames,
                0,
                Http2FrameTypes.HEADERS,
                Http2Flags.END_HEADERS | (bodyBytes == 0 ? Http2Flags.END_STREAM : 0),
                stream);
        field(frames, METHOD, request.method);
        frames.add(INDEXED | scheme);
        field(frames, AUTHORITY, authority);
        field(frames, PATH, request.path);
        for (int i = 0; i < request.headers; i++) {
            name(frames, request.name(i));
            integer(frames, LENGTH_PREFIX, request.end(i) - request.start(i));
            frames.add(request.values.array(), request.start(i), request.end(i));
        }
        int blockBytes = frames.length() - Http2CodecUtil.FRAME_HEADER_LENGTH;
        // No body that the generator sends needs a second frame.
        if (bodyBytes > 0) {
            head(frames, bodyBytes, Http2FrameTypes.DATA, Http2Flags.END_STREAM, stream);
            frames.add(request.body.array(), 0, bodyBytes);
        }
        int start = out.writerIndex();
        out.writeBytes(frames.array(), 0, frames.length()).setMedium(start, blockBytes);
    }

    private static void head(Ascii frames, int length, byte type, int flags, int stream) {
        frames.add(length >>> 16).add(length >>> 8).add(length).add(type).add(flags);
        frames.add(stream >>> 24).add(stream >>> 16).add(stream >>> 8).add(stream);
    }

    /** One entry for each name fits the default table several times over, so none is ever evicted. */
    private void name(Ascii frames, Header header) {
        if (addedAs[header.ordinal()] == 0) {
            addedAs[header.ordinal()] = ++added;
            frames.add(ADD_TO_TABLE);
            text(frames, header.wireName);
        } else {
            integer(frames, NAME_PREFIX, STATIC_ENTRIES + 1 + added - addedAs[header.ordinal()]);
        }
    }

    private static void field(Ascii frames, int nameIndex, String value) {
        integer(frames, NAME_PREFIX, nameIndex);
        text(frames, value);
    }

    private static void text(Ascii frames, String text) {
        integer(frames, LENGTH_PREFIX, text.length());
        frames.add(text);
    }

    private static void integer(Ascii frames, int prefixMask, int value) {
        if (value < prefixMask) {
            frames.add(value);
            return;
        }
        frames.add(prefixMask);
        int rest = value - prefixMask;
        for (; rest >= 0x80; rest >>>= 7) {
            frames.add((rest & 0x7f) | 0x80);
        }
        frames.add(rest);
    }
}

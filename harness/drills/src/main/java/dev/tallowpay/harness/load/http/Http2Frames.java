package dev.tallowpay.harness.load.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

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
        int start = out.writerIndex();
        int flags = Http2Flags.END_HEADERS | (request.body.isEmpty() ? Http2Flags.END_STREAM : 0);
        out.writeMedium(0).writeByte(Http2FrameTypes.HEADERS).writeByte(flags).writeInt(stream);
        field(out, METHOD, request.method);
        out.writeByte(INDEXED | scheme);
        field(out, AUTHORITY, authority);
        field(out, PATH, request.path);
        for (Header header : Header.ALL) {
            String value = request.headers[header.ordinal()];
            if (value != null) {
                field(out, header, value);
            }
        }
        out.setMedium(start, out.writerIndex() - start - Http2CodecUtil.FRAME_HEADER_LENGTH);
        if (!request.body.isEmpty()) {
            Frames.data(out, stream, request.body.getBytes(ISO_8859_1), 0, request.body.length());
        }
    }

    /** One entry for each name fits the default table several times over, so none is ever evicted. */
    private void field(ByteBuf out, Header header, String value) {
        if (addedAs[header.ordinal()] == 0) {
            addedAs[header.ordinal()] = ++added;
            out.writeByte(ADD_TO_TABLE);
            text(out, header.wireName);
            text(out, value);
        } else {
            field(out, STATIC_ENTRIES + 1 + added - addedAs[header.ordinal()], value);
        }
    }

    private static void field(ByteBuf out, int nameIndex, String value) {
        integer(out, 0x0f, nameIndex);
        text(out, value);
    }

    private static void text(ByteBuf out, String text) {
        integer(out, 0x7f, text.length());
        out.writeBytes(text.getBytes(ISO_8859_1));
    }

    private static void integer(ByteBuf out, int prefixMask, int value) {
        if (value < prefixMask) {
            out.writeByte(value);
            return;
        }
        out.writeByte(prefixMask);
        int rest = value - prefixMask;
        for (; rest >= 0x80; rest >>>= 7) {
            out.writeByte((rest & 0x7f) | 0x80);
        }
        out.writeByte(rest);
    }
}

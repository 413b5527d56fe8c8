package dev.tallowpay.gateway.http;

import static io.netty.handler.codec.http2.Http2Exception.connectionError;

import dev.tallowpay.gateway.http2.FrameReader;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import java.util.Set;

/**
 * What one HTTP/2 connection has received. All that a turn reads from the socket is gathered before any of it is
 * decoded, so that a request is known to be cancelled before work is spent on it.
 */
final class Http2Input {
    private final Connection connection;
    private ByteBuf gathered = Unpooled.EMPTY_BUFFER;
    private int heldBytes;
    private long partialSinceSweep;
    private boolean sawPreface;
    private boolean oneRequest;
    private boolean controlOnly;
    private Set<Integer> cancelled = Set.of();

    Http2Input(Connection connection) {
        this.connection = connection;
    }

    void add(ByteBufAllocator allocator, ByteBuf bytes) {
        gathered = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(allocator, gathered, bytes);
    }

    int bytes() {
        return gathered.readableBytes();
    }

    /** From now on, requests are dropped undecoded. */
    void keepToControl() {
        controlOnly = true;
    }

    boolean controlOnly() {
        return controlOnly;
    }

    /** Hands on the whole frames, and keeps the rest, also after an error. */
    void decode(FrameReader.Listener listener) throws Http2Exception {
        ByteBuf in = gathered;
        int unread = in.readableBytes();
        gathered = Unpooled.EMPTY_BUFFER;
        try {
            if (sawPreface || readPreface(in)) {
                cancelled = FrameReader.resetsIn(in);
                oneRequest = FrameReader.beginsOneBlockAtMost(in);
                if (controlOnly) {
                    FrameReader.readControl(in, listener);
                } else {
                    FrameReader.read(in, listener);
                }
            }
        } finally {
            if (heldBytes == 0 || in.readableBytes() < unread) {
                partialSinceSweep = connection.all().sweep();
            }
            // A copy, or a few bytes could keep a large buffer from the pool for as long as the caller likes.
            keep(in.isReadable() ? Unpooled.wrappedBuffer(ByteBufUtil.getBytes(in)) : Unpooled.EMPTY_BUFFER);
            cancelled = Set.of();
            in.release();
        }
    }

    /** Whether a frame or a header block that began in or before this sweep is still incomplete. */
    boolean holdsPartFrom(long sweep) {
        return heldBytes > 0 && partialSinceSweep <= sweep;
    }

    /** Whether the stream is reset further on in the input that is being decoded. */
    boolean cancels(int stream) {
        return !cancelled.isEmpty() && cancelled.contains(stream);
    }

    /** Whether no second request begins in the input that is being decoded. */
    boolean holdsOneRequest() {
        return oneRequest;
    }

    void passedReset(int stream) {
        cancelled.remove(stream);
    }

    void discard() {
        gathered.release();
        keep(Unpooled.EMPTY_BUFFER);
    }

    private void keep(ByteBuf rest) {
        gathered = rest;
        connection.hold(rest.readableBytes() - heldBytes);
        heldBytes = rest.readableBytes();
    }

    private boolean readPreface(ByteBuf in) throws Http2Exception {
        ByteBuf preface = Http2CodecUtil.connectionPrefaceBuf();
        if (in.readableBytes() >= preface.readableBytes()) {
            if (!in.readSlice(preface.readableBytes()).equals(preface)) {
                throw connectionError(Http2Error.PROTOCOL_ERROR, "the preface is missing");
            }
            sawPreface = true;
        }
        return sawPreface;
    }
}

package dev.tallowpay.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.tallowpay.rpc.wire.Span;

/** Parses what a node of this cluster wrote. Peers are authenticated, so a malformed message is a bug. */
public final class Trusted {
    private Trusted() {}

    public static <M> M parse(Parser<M> parser, byte[] bytes) {
        return parse(parser, Span.of(bytes));
    }

    public static <M> M parse(Parser<M> parser, Span bytes) {
        try {
            return parser.parseFrom(bytes.array(), bytes.offset(), bytes.length());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("malformed message", e);
        }
    }

    public static <M> M parse(Parser<M> parser, ByteString bytes) {
        return parse(parser, bytes.toByteArray());
    }
}

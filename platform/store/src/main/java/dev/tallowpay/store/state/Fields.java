package dev.tallowpay.store.state;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.Span;

/**
 * A {@link FieldReader} for commands, which must never stop a replica: what is malformed is an {@link InvalidRequest}.
 * Its users switch on whole tags, and turn down any that they do not know.
 */
final class Fields {
    static final int NUMBER = WireFormat.WIRETYPE_VARINT;
    static final int FIXED = WireFormat.WIRETYPE_FIXED64;
    static final int BYTES = WireFormat.WIRETYPE_LENGTH_DELIMITED;
    /** A tag is a field's number times this, plus one of the above. */
    static final int TAG = 8;

    static final byte[] NONE = {};

    private final FieldReader reader;

    Fields(Span message) {
        reader = new FieldReader(message);
    }

    static InvalidRequest malformed() {
        return new InvalidRequest("the request is malformed");
    }

    /** For all the other messages of a request. */
    static <M> M parse(Parser<M> parser, byte[] message) {
        try {
            return parser.parseFrom(message);
        } catch (InvalidProtocolBufferException e) {
            throw malformed();
        }
    }

    boolean next() {
        try {
            return reader.next();
        } catch (IllegalStateException | IndexOutOfBoundsException e) {
            throw malformed();
        }
    }

    int tag() {
        return reader.tag();
    }

    long number() {
        return reader.integer();
    }

    long signed() {
        return reader.sint64();
    }

    byte[] bytes() {
        return reader.span().toByteArray();
    }

    byte[] text() {
        byte[] text = bytes();
        if (!UnsafeByteOperations.unsafeWrap(text).isValidUtf8()) {
            throw malformed();
        }
        return text;
    }

    Fields message() {
        return new Fields(reader.span());
    }
}

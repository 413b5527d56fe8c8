package dev.tallowpay.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;

/** Parses what a replica wrote, so that the message's byte fields are views of the input and not copies. */
public final class InPlace {
    private InPlace() {}

    public static <M> M parse(Parser<M> parser, ByteString bytes) {
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(true);
        try {
            return parser.parseFrom(input);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("malformed message or log entry", e);
        }
    }
}

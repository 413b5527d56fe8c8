package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.Objects;

/** Parses what the store itself wrote, so a failure means damage. */
final class Records {
    private Records() {}

    /** A record that is missing is an empty one. */
    static <M> M parse(Parser<M> parser, Table table, byte[] key) {
        return parse(parser, Objects.requireNonNullElse(table.get(key), Fields.NONE));
    }

    static <M> M parse(Parser<M> parser, byte[] bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new StorageException("damaged record", e);
        }
    }

    static <M> M parse(Parser<M> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new StorageException("damaged record", e);
        }
    }
}

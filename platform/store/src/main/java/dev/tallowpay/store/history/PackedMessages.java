package dev.tallowpay.store.history;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.table.Records;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Messages in one array, for a cache. A collection of garbage takes as long as there are objects to copy. */
final class PackedMessages {
    private static final int FIELD = 1;

    private final byte[] bytes;

    PackedMessages(List<? extends MessageLite> messages) {
        var writer = new FieldWriter();
        for (MessageLite message : messages) {
            writer.presentSpan(FIELD, Span.of(message.toByteArray()));
        }
        bytes = writer.finish();
    }

    <M> List<M> unpack(Parser<M> parser) {
        List<M> messages = new ArrayList<>();
        for (var field = new FieldReader(Span.of(bytes)); field.next(); ) {
            messages.add(Records.parse(parser, field.span()));
        }
        return messages;
    }

    int heapBytes() {
        return bytes.length;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof PackedMessages packed && Arrays.equals(bytes, packed.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }
}

package dev.tallowpay.gateway.admission;

import dev.tallowpay.rpc.Messenger;
import dev.tallowpay.rpc.Peer;
import java.io.ByteArrayOutputStream;
import java.util.List;

/** Items of a {@link Broadcast} that will leave in one message. */
final class Bundle {
    private final ByteArrayOutputStream message = new ByteArrayOutputStream();
    private final byte kind;

    /** @param kind the message's first byte */
    Bundle(byte kind) {
        this.kind = kind;
        message.write(kind);
    }

    void add(byte[] item) {
        message.writeBytes(item);
    }

    void add(byte[] items, int start, int length) {
        message.write(items, start, length);
    }

    /** Sends nothing if it is empty, and leaves it so. */
    void sendTo(List<Peer> readers, Messenger messenger) {
        if (message.size() > 1) {
            byte[] bytes = message.toByteArray();
            message.reset();
            message.write(kind);
            readers.forEach(reader -> messenger.send(reader, bytes));
        }
    }
}

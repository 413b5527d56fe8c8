package dev.tallowpay.store.requests;

import dev.tallowpay.rpc.wire.Puts;
import dev.tallowpay.rpc.wire.Span;

/** Many short messages, written one after another with {@link Puts} into a few arrays. For one thread. */
final class Chunks {
    /** No more fields are written between two looks at the room. */
    private static final int HEADS_BYTES = 6 * Puts.HEAD_BYTES;

    private static final int LEAST_FURTHER_BYTES = 4 << 10;

    byte[] bytes;

    /** Where the next field goes. */
    int at;

    private int begunAt;

    Chunks(int expectedBytes) {
        bytes = new byte[expectedBytes + HEADS_BYTES];
    }

    /** For so many bytes of contents, and the fields around them. The message so far may move. */
    void room(int contentBytes) {
        if (contentBytes + HEADS_BYTES > bytes.length - at) {
            move(contentBytes);
        }
    }

    private void move(int contentBytes) {
        Span begun = take();
        bytes = new byte[Math.max(LEAST_FURTHER_BYTES, 2 * (begun.length() + contentBytes + HEADS_BYTES))];
        begunAt = 0;
        at = begun.copyTo(bytes, 0);
    }

    /** Ends the message. */
    Span take() {
        Span message = new Span(bytes, begunAt, at - begunAt);
        begunAt = at;
        return message;
    }

    /** The same, but the next one overwrites it. */
    Span lend() {
        Span message = new Span(bytes, begunAt, at - begunAt);
        at = begunAt;
        return message;
    }
}

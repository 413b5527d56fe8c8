package dev.tallowpay.store.requests;

import dev.tallowpay.rpc.wire.Puts;

/** An array for {@link Puts}, which each message overwrites. For one thread. */
public final class Scratch {
    /** No message that is written here has more fields of its own. */
    static final int HEADS_BYTES = 12 * Puts.HEAD_BYTES;

    private byte[] bytes = new byte[1024];

    /** For so many bytes of contents, and the fields around them. */
    byte[] with(int contentBytes) {
        if (contentBytes + HEADS_BYTES > bytes.length) {
            bytes = new byte[2 * (contentBytes + HEADS_BYTES)];
        }
        return bytes;
    }
}

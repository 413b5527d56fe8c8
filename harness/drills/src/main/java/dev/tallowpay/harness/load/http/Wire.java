package dev.tallowpay.harness.load.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2Settings;

/** What carries the bytes of an {@link Http2Connection}. */
interface Wire {
    /** Takes over the buffer. */
    void write(ByteBuf bytes);

    void close();

    /** Writes a frame that nobody waits for, now or with the next. */
    default void defer(Runnable write) {
        write.run();
    }

    default void settings(Http2Settings theirs) {}

    /** Input has been decoded. */
    default void decoded() {}

    /** The connection has something to do at its next flush. A wire whose connection is flushed in every tick need not care. */
    default void flushSoon() {}
}

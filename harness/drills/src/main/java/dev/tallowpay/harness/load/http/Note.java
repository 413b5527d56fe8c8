package dev.tallowpay.harness.load.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;

/**
 * What a {@link Switchboard} and a {@link SocketHolder} tell each other. On the wire a note is its length, its kind, the
 * number of a connection, and whatever its kind says.
 */
enum Note {
    /** To the holder, with the gateway's index and whether to do TLS for HTTP/2. It is answered in the end by exactly one {@link #ENDED}. */
    DIAL,
    /** To the holder. */
    HANG_UP,
    /** Both ways, without any TLS that the holder does. */
    BYTES,
    /** To the holder, with the time, after all the other notes of a tick. */
    MARK,
    /** From the holder, with the local port and address, once the handshakes are over. */
    OPENED,
    /** From the holder, with whether TCP had connected. The number is free again. */
    ENDED,
    /** From the holder, with the nanoseconds after which it came to a {@link #MARK}. */
    LAG,
    /** From the holder, with what it ran out of. */
    SHORTAGE;

    private static final Note[] ALL = values();

    /** Hands on each note without its length. */
    static ChannelHandler splitter() {
        return new LengthFieldBasedFrameDecoder(Integer.MAX_VALUE, 0, Integer.BYTES, 0, Integer.BYTES);
    }

    static Note read(ByteBuf note) {
        return ALL[note.readByte()];
    }

    /** The caller then writes {@code bytes} more. */
    ByteBuf write(ByteBuf out, int connection, int bytes) {
        return out.writeInt(1 + Integer.BYTES + bytes).writeByte(ordinal()).writeInt(connection);
    }
}

package dev.tallowpay.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;

/**
 * The frames of one turn for one socket. They are written through a plain view of Netty's memory, since each access to
 * a pooled {@link ByteBuf} passes through several checks and layers. It holds no memory while it is empty.
 */
final class FrameBuffer {
    private static final int LEAST_BYTES = 1 << 10;
    private static final int MOST_EXPECTED_BYTES = 64 << 10;
    private static final ByteBuffer NO_ROOM = ByteBuffer.allocateDirect(0);

    private final ByteBufAllocator allocator;
    private ByteBuf memory = Unpooled.EMPTY_BUFFER;
    private ByteBuffer view = NO_ROOM;
    private int expectedBytes = LEAST_BYTES;

    FrameBuffer(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    int bytes() {
        return view.position();
    }

    void add(Frame frame) {
        int needed = frame.maxBytes();
        if (view.remaining() < needed) {
            grow(needed);
        }
        frame.writeWithLength(view);
    }

    /** The caller must release what it is given. */
    ByteBuf take() {
        ByteBuf frames = memory.writerIndex(bytes());
        expectedBytes = Math.clamp(2L * bytes(), LEAST_BYTES, MOST_EXPECTED_BYTES);
        memory = Unpooled.EMPTY_BUFFER;
        view = NO_ROOM;
        return frames;
    }

    private void grow(int needed) {
        int used = bytes();
        if (used == 0) {
            memory = allocator.ioBuffer(Math.max(needed, expectedBytes));
        } else {
            memory.writerIndex(used).ensureWritable(needed);
        }
        view = memory.nioBuffer(0, memory.capacity()).position(used);
    }
}

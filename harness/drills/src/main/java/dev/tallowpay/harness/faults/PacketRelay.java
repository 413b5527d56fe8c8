package dev.tallowpay.harness.faults;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * A TUN device that gives every packet routed into it back to the kernel, late and in order. It
 * works below TCP, so it catches connections that are already open and costs nothing before the fault.
 */
final class PacketRelay {
    static final int MTU = 65_535;

    /** Past this, packets are lost, as in a router whose buffer is full. */
    private static final long MAX_HELD_BYTES = 256L << 20;

    private static final int READS_PER_TURN = 256;
    private static final int O_RDWR_NONBLOCK_CLOEXEC = 0x2 | 0x800 | 0x80000;
    private static final long TUNSETIFF = 0x400454caL;
    private static final short IFF_TUN_NO_PI = 0x0001 | 0x1000;
    private static final short POLLIN = 1;

    private record Packet(long arrivedNanos, byte[] bytes) {}

    private final int fd;
    private final Queue<Packet> held = new ArrayDeque<>();
    private long heldBytes;
    private volatile long delayNanos;
    private volatile boolean closing;

    PacketRelay(String device, Duration delay) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment request = arena.allocate(40, 8);
            request.setString(0, device);
            request.set(JAVA_SHORT, 16, IFF_TUN_NO_PI);
            fd = Libc.open(arena.allocateFrom("/dev/net/tun"), O_RDWR_NONBLOCK_CLOEXEC);
            if (fd < 0 || Libc.ioctl(fd, TUNSETIFF, request) < 0) {
                throw new IOException("could not make a TUN device through /dev/net/tun");
            }
        }
        delayNanos = delay.toNanos();
        Thread.ofPlatform().daemon().name(device).start(this::run);
    }

    /** Delivers what is held, and from now on passes packets at once. */
    void release() {
        delayNanos = 0;
    }

    /** Has the rest delivered and the device removed. That is slow, and no part of the fault, so it does not wait. */
    void close() {
        release();
        closing = true;
    }

    private void run() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment buffer = arena.allocate(MTU);
            MemorySegment readable = arena.allocate(8, 4);
            readable.set(JAVA_INT, 0, fd);
            readable.set(JAVA_SHORT, 4, POLLIN);
            boolean last;
            do {
                Libc.poll(readable, 1);
                last = closing;
                last &= receive(buffer);
                deliver(buffer);
            } while (!last);
        } finally {
            Libc.close(fd);
        }
    }

    /** Returns whether the device has no more. */
    private boolean receive(MemorySegment buffer) {
        for (int i = 0; i < READS_PER_TURN; i++) {
            long length = Libc.read(fd, buffer);
            if (length <= 0) {
                return true;
            }
            if (heldBytes + length <= MAX_HELD_BYTES) {
                held.add(new Packet(System.nanoTime(), buffer.asSlice(0, length).toArray(JAVA_BYTE)));
                heldBytes += length;
            }
        }
        return false;
    }

    private void deliver(MemorySegment buffer) {
        while (!held.isEmpty() && System.nanoTime() - held.element().arrivedNanos() >= delayNanos) {
            byte[] bytes = held.remove().bytes();
            heldBytes -= bytes.length;
            MemorySegment.copy(bytes, 0, buffer, JAVA_BYTE, 0, bytes.length);
            // A packet that the kernel turns down is lost, and TCP sends it again.
            long _ = Libc.write(fd, buffer, bytes.length);
        }
    }
}

package dev.tallowpay.harness.faults;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.net.InetSocketAddress;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** Asks the kernel, by sock_diag(7), about the server's end of a TCP connection over IPv4. For one thread. */
public final class SocketProbe implements AutoCloseable {
    /** Since the connection began: what the server's kernel has received in order, and what its process has written. */
    public record Bytes(long received, long written) {}

    private static final int AF_NETLINK = 16;
    private static final int SOCK_DGRAM_NONBLOCK_CLOEXEC = 0x2 | 0x800 | 0x80000;
    private static final int NETLINK_SOCK_DIAG = 4;
    private static final short SOCK_DIAG_BY_FAMILY = 20;
    private static final short INET_DIAG_INFO = 2;
    private static final byte TCP_SYN_RECV = 3;
    private static final byte TCP_LISTEN = 10;
    private static final ValueLayout.OfShort PORT = JAVA_SHORT.withOrder(ByteOrder.BIG_ENDIAN);

    // Offsets in the request (nlmsghdr, then inet_diag_req_v2), the reply (inet_diag_msg) and its tcp_info.
    private static final int TYPE = 4;
    private static final int PORTS = 24;
    private static final int SERVER_ADDRESS = 28;
    private static final int CLIENT_ADDRESS = 44;
    private static final int REQUEST_BYTES = 72;
    private static final int STATE = 17;
    private static final int UNACKNOWLEDGED = 76;
    private static final int ATTRIBUTES = 88;
    private static final int BYTES_ACKED = 120;
    private static final int BYTES_RECEIVED = 128;

    private final MemorySegment request = Arena.ofAuto().allocate(REQUEST_BYTES, 8);
    private final MemorySegment reply = Arena.ofAuto().allocate(4_096, 8);
    private final int fd = Libc.socket(AF_NETLINK, SOCK_DGRAM_NONBLOCK_CLOEXEC, NETLINK_SOCK_DIAG);

    public SocketProbe() throws IOException {
        if (fd < 0) {
            throw new IOException("could not open a sock_diag socket, by which time on the clients' link is measured");
        }
        request.set(JAVA_INT, 0, REQUEST_BYTES);
        request.set(JAVA_SHORT, TYPE, SOCK_DIAG_BY_FAMILY);
        request.set(JAVA_SHORT, 6, (short) 1); // NLM_F_REQUEST
        request.set(JAVA_BYTE, 16, (byte) 2); // AF_INET
        request.set(JAVA_BYTE, 17, (byte) 6); // IPPROTO_TCP
        request.set(JAVA_BYTE, 18, (byte) (1 << (INET_DIAG_INFO - 1)));
        request.set(JAVA_LONG_UNALIGNED, 64, -1L); // INET_DIAG_NOCOOKIE
    }

    /** Null if the server's end is gone. */
    public @Nullable Bytes serverEnd(InetSocketAddress server, InetSocketAddress client) {
        request.set(PORT, PORTS, (short) server.getPort());
        request.set(PORT, PORTS + 2, (short) client.getPort());
        MemorySegment.copy(server.getAddress().getAddress(), 0, request, JAVA_BYTE, SERVER_ADDRESS, 4);
        MemorySegment.copy(client.getAddress().getAddress(), 0, request, JAVA_BYTE, CLIENT_ADDRESS, 4);
        // The kernel has queued its reply by the time that the write returns.
        long length = Libc.write(fd, request, REQUEST_BYTES) < 0 ? 0 : Libc.read(fd, reply);
        if (length < ATTRIBUTES || reply.get(JAVA_SHORT, TYPE) != SOCK_DIAG_BY_FAMILY) {
            return null;
        }
        return switch (reply.get(JAVA_BYTE, STATE)) {
            case TCP_SYN_RECV -> new Bytes(0, 0);
            // Without such a connection, the lookup finds the socket that would accept one.
            case TCP_LISTEN -> null;
            default -> counters(length);
        };
    }

    private @Nullable Bytes counters(long length) {
        for (long at = ATTRIBUTES; at < length; at += (reply.get(JAVA_SHORT, at) + 3) & ~3) {
            if (reply.get(JAVA_SHORT, at + 2) == INET_DIAG_INFO) {
                long info = at + 4;
                return new Bytes(
                        reply.get(JAVA_LONG_UNALIGNED, info + BYTES_RECEIVED),
                        reply.get(JAVA_LONG_UNALIGNED, info + BYTES_ACKED) + reply.get(JAVA_INT, UNACKNOWLEDGED));
            }
        }
        return null;
    }

    @Override
    public void close() {
        Libc.close(fd);
    }
}

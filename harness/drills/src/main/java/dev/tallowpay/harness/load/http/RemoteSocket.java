package dev.tallowpay.harness.load.http;

import io.netty.buffer.ByteBuf;
import java.net.InetSocketAddress;

/** The generator's end of a socket that a {@link SocketHolder} has. */
interface RemoteSocket {
    void opened(InetSocketAddress local);

    /** Takes over the buffer. */
    void received(ByteBuf bytes);

    /** The last call. It says whether TCP had connected. */
    void ended(boolean connected);
}

package dev.tallowpay.rpc;

import java.util.function.BiConsumer;

/**
 * One-way messages between nodes of one tier, outside overload control. A message may be lost, or
 * arrive late and behind a newer one; it is never changed or duplicated. Use on the loop only.
 */
public interface Messenger {
    /** The largest message, call or answer. */
    int MAX_BYTES = 8 << 20;

    /** Returns false, and drops the message, if the peer is unreachable or too far behind. */
    boolean send(Peer to, byte[] message);

    /** How much longer round trips to a peer that is sent messages have lately been than they can be; 0 if that is unknown. */
    default long lagNanos(Peer to) {
        return 0;
    }

    void onMessage(BiConsumer<Peer, byte[]> receiver);
}

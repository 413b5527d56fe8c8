package dev.tallowpay.store.replica;

import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Reply;

/**
 * Counts the requests between arrival and reply, which bounds every queue that they pass through. Callers'
 * adaptive limits keep it far below the bounds; those only protect the heap.
 */
final class Backlog {
    static final int MAX_REQUESTS = 16_384;

    private static final long MAX_BYTES = 16 << 20;

    private int requests;
    private long bytes;

    int requests() {
        return requests;
    }

    /** A request that is admitted must end in {@link #reply}. */
    boolean admit(Request request) {
        if (requests >= MAX_REQUESTS || bytes >= MAX_BYTES) {
            return false;
        }
        requests++;
        bytes += request.bytes();
        return true;
    }

    void reply(Request request, Reply reply) {
        requests--;
        bytes -= request.bytes();
        request.done().accept(reply);
    }

    /** Only for a request that is certain never to take effect. */
    void refuse(Request request, Cause cause) {
        reply(request, new Reply.Refused(cause));
    }
}

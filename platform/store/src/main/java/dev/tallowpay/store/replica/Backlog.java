package dev.tallowpay.store.replica;

import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.requests.RequestHeads;

/**
 * Counts the requests between arrival and reply, which bounds every queue that they pass through. Callers'
 * adaptive limits keep it far below the bounds; those only protect the heap.
 */
final class Backlog {
    /** The bounds are for a heap of this size or less, and grow with a larger one. */
    static final long SMALL_HEAP_BYTES = 256 << 20;

    static final int SMALL_HEAP_REQUESTS = 16_384;

    private static final long SMALL_HEAP_BODY_BYTES = 16 << 20;

    /** That is a second's work of the busiest shard, where the callers' limits bind at 400 ms. */
    private static final int MOST_GROWTH = 4;

    /** A removal of a hundred bytes is answered with the rest of its cart, which may have so many. */
    private static final int CART_BYTES = 27_000;

    private final int maxRequests;
    private final long maxBytes;

    private int requests;
    private long bytes;
    private long cartBytes;

    Backlog(long heapBytes) {
        double growth = Math.clamp((double) heapBytes / SMALL_HEAP_BYTES, 1, MOST_GROWTH);
        maxRequests = (int) (growth * SMALL_HEAP_REQUESTS);
        maxBytes = (long) (growth * SMALL_HEAP_BODY_BYTES);
    }

    int requests() {
        return requests;
    }

    /** A request that is admitted must end in {@link #reply}. */
    boolean admit(Request request) {
        int cart = cartBytesOf(request);
        if (requests >= maxRequests || bytes >= maxBytes || (cart > 0 && cartBytes >= maxBytes)) {
            return false;
        }
        requests++;
        cartBytes += cart;
        bytes += request.bytes();
        return true;
    }

    void reply(Request request, Reply reply) {
        requests--;
        cartBytes -= cartBytesOf(request);
        bytes -= request.bytes();
        request.done().accept(reply);
    }

    private static int cartBytesOf(Request request) {
        return request.context().flow() == Flow.CART
                        && RequestHeads.removesFromCart(request.call().body())
                ? CART_BYTES
                : 0;
    }

    /** Only for a request that is certain never to take effect. */
    void refuse(Request request, Cause cause) {
        reply(request, new Reply.Refused(cause));
    }
}

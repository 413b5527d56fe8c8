package dev.tallowpay.store.replica;

import dev.tallowpay.raft.fence.Fence;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.WorkObserver;
import dev.tallowpay.store.state.EntryWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The writes of a leader's next entry. It takes all that it needs of each at once, since a write has left the processor's
 * cache by the time that its round begins. See journal/dense-log.md. Use on the loop.
 */
final class NextEntry {
    static final int MAX_BYTES = 256 << 10;

    private final EntryWriter commands = new EntryWriter();
    private final List<CallContext> contexts = new ArrayList<>();

    /** Each only once, so there are very few. */
    private final List<Integer> tokenKeys = new ArrayList<>();

    private List<Request> writes = new ArrayList<>();
    private long[] deadlinesNanos = new long[16];
    private long firstDeadlineNanos;
    private int bytes;

    int size() {
        return writes.size();
    }

    /** Of the calls. */
    int bytes() {
        return bytes;
    }

    boolean isFull() {
        return bytes >= MAX_BYTES;
    }

    void add(Request write) {
        if (size() == deadlinesNanos.length) {
            deadlinesNanos = Arrays.copyOf(deadlinesNanos, 2 * size());
        }
        deadlinesNanos[size()] = write.deadlineNanos();
        if (writes.isEmpty() || write.deadlineNanos() - firstDeadlineNanos < 0) {
            firstDeadlineNanos = write.deadlineNanos();
        }
        if (!tokenKeys.contains(write.tokenKey())) {
            tokenKeys.add(write.tokenKey());
        }
        writes.add(write);
        contexts.add(write.context());
        commands.add(write.ready());
        bytes += write.bytes();
    }

    /** Whether none of its writes has expired, or has a token key that is refused. */
    boolean holdsAt(long nanos, TokenFloor floor) {
        return nanos - firstDeadlineNanos < 0 && tokenKeys.stream().noneMatch(floor::refuses);
    }

    /** Puts the commands into the fence, returns their writes, and is empty again. */
    List<Request> writeTo(Fence fence, int format, WorkObserver observer, long checkedAt) {
        List<Request> written = writes;
        for (int i = 0; i < written.size(); i++) {
            observer.started(WorkObserver.Work.LOG_APPEND, contexts.get(i), checkedAt);
            fence.expect(deadlinesNanos[i]);
        }
        commands.writeTo(fence, format);
        clear();
        return written;
    }

    void clear() {
        if (!writes.isEmpty()) {
            writes = new ArrayList<>(writes.size());
            commands.clear();
            contexts.clear();
            tokenKeys.clear();
            bytes = 0;
        }
    }
}

package dev.tallowpay.rpc;

import dev.tallowpay.overload.ByteAllowance;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds in bytes the long calls that a service has in progress. Adaptive limits count calls, and one that has grown with
 * short ones may meet baskets of a hundred lines, which are fifty times as long. For one loop.
 */
public final class LongCalls implements Service {
    /** A shorter body takes less than the rest of its call does. */
    private static final int LEAST_BYTES = 1 << 10;

    /** Its handler may keep as much again, in the call that it makes. */
    private static final int HEAP_PER_BYTE = 16;

    private final Service service;
    private final ByteAllowance room;

    public LongCalls(Service service, long heapBytes) {
        this.service = service;
        room = new ByteAllowance(heapBytes / HEAP_PER_BYTE);
    }

    /** A call that no caller waits for is paced by whoever makes it. */
    @Override
    public void call(Call call, Consumer<Reply> done) {
        int bytes = call.body().length;
        if (bytes < LEAST_BYTES || !call.context().flow().live()) {
            service.call(call, done);
        } else if (room.fits(bytes, 1)) {
            room.add(bytes);
            service.call(call, reply -> {
                room.add(-bytes);
                done.accept(reply);
            });
        } else {
            done.accept(new Reply.Refused(Cause.OVERLOADED));
        }
    }

    @Override
    public @Nullable Reply turnAway(Flow flow, int shard) {
        return service.turnAway(flow, shard);
    }

    @Override
    public void dismissed(Flow flow) {
        service.dismissed(flow);
    }
}

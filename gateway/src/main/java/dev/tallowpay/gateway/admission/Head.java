package dev.tallowpay.gateway.admission;

import com.google.protobuf.MessageLite;
import dev.tallowpay.overload.Arrival;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Trace;
import org.jspecify.annotations.Nullable;

/** What is known of an {@link Attempt} once its caller is authenticated, and before its body is parsed. */
public record Head(
        Flow flow,
        int shard,
        long intention,
        boolean keyed,
        boolean endsDoubt,
        long caller,
        long arrivedAt,
        Deadline deadline,
        int number,
        long patienceNanos,
        @Nullable String ticket)
        implements Arrival {

    public Attempt with(MessageLite request, Trace trace, long tenant, int lines) {
        return new Attempt(
                flow,
                shard,
                request,
                trace,
                intention,
                keyed,
                caller,
                tenant,
                lines,
                arrivedAt,
                deadline,
                number,
                patienceNanos,
                ticket);
    }
}

package dev.tallowpay.gateway.admission;

import dev.tallowpay.overload.Arrival;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Flow;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What is known of an {@link Attempt} once its caller is authenticated, and before its body is parsed. Its hashes are the
 * same on every gateway.
 *
 * @param intention a hash of the caller and the key, and for a close its complement; for any other request, of the caller and all that it asks
 * @param caller a hash of the token's subject
 * @param arrivedAt the earliest moment at which all of the request could have reached this machine
 * @param tokenKey see {@link CallContext#tokenKey}
 * @param holder gives the shard that has the caller's slot just now
 * @param ageNanos see {@link Arrival#ageNanos}
 */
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
        @Nullable String ticket,
        int tokenKey,
        IntSupplier holder,
        long ageNanos)
        implements Arrival {
    /** Zero would mean that the caller has not said. */
    private static final long NO_PATIENCE_NANOS = 1;

    /** For a caller whom no token key has admitted. */
    public Head(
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
            @Nullable String ticket) {
        this(
                flow,
                shard,
                intention,
                keyed,
                endsDoubt,
                caller,
                arrivedAt,
                deadline,
                number,
                patienceNanos,
                ticket,
                CallContext.NO_TOKEN_KEY,
                () -> shard,
                UNDATED);
    }

    public Head withAge(long nanos) {
        return new Head(
                flow,
                shard,
                intention,
                keyed,
                endsDoubt,
                caller,
                arrivedAt,
                deadline,
                number,
                patienceNanos,
                ticket,
                tokenKey,
                holder,
                nanos);
    }

    /** As if its caller could not wait for any slot. */
    public Head withoutPatience() {
        return new Head(
                flow,
                shard,
                intention,
                keyed,
                endsDoubt,
                caller,
                arrivedAt,
                deadline,
                number,
                NO_PATIENCE_NANOS,
                ticket,
                tokenKey,
                holder,
                ageNanos);
    }

    @Override
    public int shardNow() {
        return holder.getAsInt();
    }

    @Override
    public int kind() {
        return flow.ordinal();
    }
}

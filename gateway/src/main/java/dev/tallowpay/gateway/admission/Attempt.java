package dev.tallowpay.gateway.admission;

import com.google.protobuf.MessageLite;
import dev.tallowpay.domain.Request;
import dev.tallowpay.overload.Arrival;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Trace;
import org.jspecify.annotations.Nullable;

/**
 * One authenticated, valid arrival at a gateway. Its hashes are the same on every gateway.
 *
 * @param intention a hash of the caller and the key; for a request without a key, of the caller and
 *     all that it asks
 * @param keyed whether the request is a write with an idempotency key
 * @param caller a hash of the token's subject
 * @param tenant a hash of the merchant concerned, or else of the caller
 * @param lines the number of cart lines or page entries asked for; at least 1
 * @param arrivedAt the earliest moment at which the request could have reached this machine
 * @param deadline {@code arrivedAt} plus the attempt's budget
 * @param number the {@code Attempt} header, counting from 1; 0 if absent
 * @param patienceNanos the {@code Patience-Ms} header: how much longer the caller will wait for this
 *     intention; 0 if absent
 * @param ticket the {@code Retry-Ticket} header
 */
public record Attempt(
        Flow flow,
        int shard,
        MessageLite request,
        Trace trace,
        long intention,
        boolean keyed,
        long caller,
        long tenant,
        int lines,
        long arrivedAt,
        Deadline deadline,
        int number,
        long patienceNanos,
        @Nullable String ticket)
        implements Arrival {
    @Override
    public boolean endsDoubt() {
        return request instanceof Request asked && asked.hasCloseKey();
    }
}

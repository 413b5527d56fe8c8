package dev.tallowpay.gateway.admission;

import dev.tallowpay.overload.Hint;
import dev.tallowpay.rpc.Reply;
import org.jspecify.annotations.Nullable;

/**
 * How an attempt ended.
 *
 * @param retryAfterNanos when to come back; 0 for an answer that asks for no retry
 * @param ticket present if that return is booked
 */
public record Verdict(
        Reply reply, long retryAfterNanos, @Nullable String ticket) {
    Verdict(Reply reply, Hint hint) {
        this(reply, hint.retryAfterNanos(), hint.ticket());
    }
}

package dev.tallowpay.adapters.grpc;

import dev.tallowpay.overload.service.Fields;
import dev.tallowpay.overload.service.Trouble;
import dev.tallowpay.overload.service.UnansweredException;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The library's terms in gRPC's. */
final class Wire {
    static final String PREVIOUS_ATTEMPTS = "grpc-previous-rpc-attempts";
    static final String PUSHBACK_MS = "grpc-retry-pushback-ms";

    /** A negative pushback forbids a retry. */
    static final String DO_NOT_RETRY = "-1";

    /** Only constants are ever looked up. */
    private static final Map<String, Metadata.Key<String>> KEYS = new ConcurrentHashMap<>();

    private Wire() {}

    static @Nullable String get(Metadata metadata, String name) {
        return metadata.get(key(name));
    }

    /** Replaces what is there: a handler that passes an error on passes its trailers on too. Null only removes. */
    static void set(Metadata metadata, String name, @Nullable String value) {
        Metadata.Key<String> key = key(name);
        metadata.discardAll(key);
        if (value != null) {
            metadata.put(key, value);
        }
    }

    static Status status(Trouble trouble) {
        return switch (trouble) {
            case OVERLOADED -> Status.RESOURCE_EXHAUSTED;
            case UNAVAILABLE -> Status.UNAVAILABLE;
            case EXPIRED -> Status.DEADLINE_EXCEEDED;
        };
    }

    /**
     * Why a call that ended so got no answer; null if it got one, welcome or not.
     *
     * <p>{@code RESOURCE_EXHAUSTED} also stands for a quota, or a message that is too large, which no retry cures. So it
     * means overload only from a guard. And whoever sets a pushback of their own has said all there is to say.
     */
    static @Nullable Trouble trouble(Status status, Metadata trailers) {
        boolean guarded = get(trailers, Fields.RETRY_SHARE) != null;
        // A guard reports its queue with every answer, and with no refusal.
        if (get(trailers, guarded ? Fields.QUEUED_US : PUSHBACK_MS) != null) {
            return null;
        }
        return switch (status.getCode()) {
            case RESOURCE_EXHAUSTED -> guarded ? Trouble.OVERLOADED : troubleBehind(status);
            case UNAVAILABLE -> Trouble.UNAVAILABLE;
            case DEADLINE_EXCEEDED -> Trouble.EXPIRED;
            // onError makes this of any exception that is not gRPC's, such as that of a guarded HTTP call.
            case UNKNOWN -> troubleBehind(status);
            default -> null;
        };
    }

    /** Whether an answer turns the caller away, so that its speed says nothing of how long the work takes. */
    static boolean declines(Status status) {
        return status.getCode() == Status.Code.RESOURCE_EXHAUSTED || status.getCode() == Status.Code.UNAVAILABLE;
    }

    private static @Nullable Trouble troubleBehind(Status status) {
        return status.getCause() == null ? null : UnansweredException.troubleBehind(status.getCause());
    }

    private static Metadata.Key<String> key(String name) {
        return KEYS.computeIfAbsent(name, absent -> Metadata.Key.of(absent, Metadata.ASCII_STRING_MARSHALLER));
    }
}

package dev.tallowpay.adapters.grpc;

import dev.tallowpay.overload.service.Trouble;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The library's terms in gRPC's. */
final class Wire {
    static final String PREVIOUS_ATTEMPTS = "grpc-previous-rpc-attempts";
    static final String PUSHBACK_MS = "grpc-retry-pushback-ms";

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

    static @Nullable Trouble trouble(Status status) {
        return switch (status.getCode()) {
            case RESOURCE_EXHAUSTED -> Trouble.OVERLOADED;
            case UNAVAILABLE -> Trouble.UNAVAILABLE;
            case DEADLINE_EXCEEDED -> Trouble.EXPIRED;
            default -> null;
        };
    }

    private static Metadata.Key<String> key(String name) {
        return KEYS.computeIfAbsent(name, absent -> Metadata.Key.of(absent, Metadata.ASCII_STRING_MARSHALLER));
    }
}

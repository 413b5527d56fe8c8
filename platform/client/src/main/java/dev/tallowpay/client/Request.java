package dev.tallowpay.client;

import org.jspecify.annotations.Nullable;

/** What every attempt of one call has in common. The body is empty if there is none. */
record Request<T>(String method, String target, @Nullable String key, String body, Class<T> answer) {
    /** Keys are sent quoted, or their own quotes and outer spaces would be lost. */
    static String quote(String key) {
        return '"' + key.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
    }
}

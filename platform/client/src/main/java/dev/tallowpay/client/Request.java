package dev.tallowpay.client;

import dev.tallowpay.client.Messages.KeyState;
import dev.tallowpay.client.Messages.Problem;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What every attempt of one call has in common.
 *
 * @param write whether it changes anything. Closing a key does, and has no key of its own
 * @param body empty if there is none
 */
record Request<T>(
        String method,
        Target target,
        boolean write,
        @Nullable String key,
        String body,
        Class<T> answer) {
    static Request<KeyState> toClose(String key) {
        return new Request<>("POST", Target.ofKey("/v1/keys/%s/close", key), true, null, "", KeyState.class);
    }

    /** Why it must not be sent. */
    Optional<Problem> flaw() {
        return target.flaw()
                .or(() -> Optional.ofNullable(key).flatMap(Flaws::ofKey))
                .or(() -> Flaws.ofText(body));
    }

    /** Keys are sent quoted, or their own quotes and outer spaces would be lost. */
    static String quote(String key) {
        return '"' + key.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
    }
}

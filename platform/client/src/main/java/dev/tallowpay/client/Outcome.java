package dev.tallowpay.client;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What became of one attempt, or of all the attempts of a call taken together. */
public enum Outcome {
    /** A write is durable and took effect exactly once; a read was answered. */
    APPLIED,
    /** The key is settled without effect: declined or closed. No attempt with it ever takes effect. */
    NOT_APPLIED,
    /** No attempt that we know of did anything. A proxy may have sent one that we do not know of. */
    REFUSED,
    /** The write may have taken effect, or may yet. */
    UNKNOWN;

    private static final Outcome[] ALL = values();

    private final String label = name().toLowerCase(Locale.ROOT);

    /** The value of the {@code Outcome} header. */
    public String label() {
        return label;
    }

    /**
     * Reads one answer. An answer to a write that has no {@code Outcome} header came from a proxy, which
     * cannot know what happened behind it.
     */
    public static Outcome of(boolean write, int status, @Nullable CharSequence header) {
        if (!write) {
            return status / 100 == 2 ? APPLIED : REFUSED;
        }
        for (Outcome outcome : ALL) {
            if (header != null && outcome.label.contentEquals(header)) {
                return outcome;
            }
        }
        return UNKNOWN;
    }

    /** Whether no later attempt can change this. */
    public boolean settled() {
        return this == APPLIED || this == NOT_APPLIED;
    }
}

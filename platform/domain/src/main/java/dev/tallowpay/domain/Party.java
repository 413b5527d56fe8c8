package dev.tallowpay.domain;

import dev.tallowpay.rpc.wire.Span;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The kinds of caller. A subject, such as {@code shopper:ann}, is a kind and an id, and owns its data in the store. */
@SuppressWarnings("ImmutableEnumChecker") // Nobody changes a span's array.
public enum Party {
    SHOPPER,
    MERCHANT,
    OPERATOR;

    private static final Party[] ALL = values();

    private final String prefix = name().toLowerCase(Locale.ROOT) + ":";
    private final Span prefixInUtf8 = Span.of(prefix);

    /** Null if the subject names no kind. */
    public static @Nullable Party of(String subject) {
        for (Party party : ALL) {
            if (subject.startsWith(party.prefix)) {
                return party;
            }
        }
        return null;
    }

    public String subject(String id) {
        return prefix + id;
    }

    /** The id within a subject of this kind. */
    public String id(String subject) {
        return subject.substring(prefix.length());
    }

    public boolean isKindOf(Span subject) {
        return subject.startsWith(prefixInUtf8);
    }

    public Span subject(Span id) {
        return Span.join(prefixInUtf8, id);
    }

    public Span id(Span subject) {
        return subject.skip(prefixInUtf8.length());
    }
}

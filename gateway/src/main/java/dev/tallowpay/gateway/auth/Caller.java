package dev.tallowpay.gateway.auth;

import java.util.Locale;

/**
 * Who a token speaks for.
 *
 * @param subject the kind and the id, as in {@code shopper:ada}
 */
public record Caller(Kind kind, String subject) {
    private static final Kind[] KINDS = Kind.values();

    /** The three kinds of caller. */
    public enum Kind {
        SHOPPER,
        MERCHANT,
        OPERATOR;

        private final String prefix = name().toLowerCase(Locale.ROOT) + ":";

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }

        public String subjectOf(String id) {
            return prefix + id;
        }
    }

    /** Throws {@link IllegalArgumentException} unless the text is a kind, a colon and a valid id. */
    public static Caller parse(String subject) {
        for (Kind kind : KINDS) {
            if (subject.startsWith(kind.prefix) && Names.valid(subject, kind.prefix.length())) {
                return new Caller(kind, subject);
            }
        }
        throw new IllegalArgumentException(
                "a subject is shopper:ID, merchant:ID or operator:ID, where ID is " + Names.RULE);
    }

    public String id() {
        return subject.substring(kind.prefix.length());
    }
}

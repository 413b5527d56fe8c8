package dev.tallowpay.gateway.oidc;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.files.Sha256;

/** Names the accounts of a provider's users. Money is stored under these ids, so the rule can never change. */
public final class AccountIds {
    private static final String PREFIX = "oidc-";
    private static final int HEX_DIGITS = 32;
    private static final int REPLACEMENT_CHARACTER = 0xfffd;

    private AccountIds() {}

    /** A namespace has no line break, so no two pairs make the same text. */
    static String of(String namespace, String sub) {
        return PREFIX + Sha256.of((namespace + "\n" + sub).getBytes(UTF_8)).substring(0, HEX_DIGITS);
    }

    /** Decoding turns all bad UTF-8 into one character, and encoding all halves of surrogate pairs into another. */
    static boolean isUnambiguous(String sub) {
        return !sub.isEmpty()
                && sub.codePoints()
                        .noneMatch(c -> c == REPLACEMENT_CHARACTER || Character.getType(c) == Character.SURROGATE);
    }

    /** Whether the subject, such as {@code shopper:ID}, has an id of this kind. */
    public static boolean isProviders(String subject) {
        return subject.startsWith(PREFIX, subject.indexOf(':') + 1);
    }
}

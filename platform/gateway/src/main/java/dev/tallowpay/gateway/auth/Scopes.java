package dev.tallowpay.gateway.auth;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a token's {@code scope} or {@code scp} allows. Providers write either claim as words in one string, or as a list. */
public enum Scopes {
    // A later one prevails over an earlier one.
    UNRESTRICTED,
    READ_ONLY,
    MALFORMED;

    public static final List<String> CLAIMS = List.of("scope", "scp");
    public static final String RULE = "the token's scope and scp must each be a string or a list of strings";

    static final String READ = "read";
    private static final String WRITE = "write";

    /** With one more claim, as a JSON parser gives it. */
    public Scopes and(@Nullable Object claim) {
        Scopes other = switch (claim) {
            case String words -> ofWords(words);
            case List<?> list
            when list.stream().allMatch(String.class::isInstance) ->
                ofWords(String.join(" ", list.stream().map(String.class::cast).toList()));
            case null, default -> MALFORMED;
        };
        return compareTo(other) < 0 ? other : this;
    }

    private static Scopes ofWords(String words) {
        List<String> scopes = Arrays.asList(words.split(" ", -1));
        return scopes.contains(READ) && !scopes.contains(WRITE) ? READ_ONLY : UNRESTRICTED;
    }
}

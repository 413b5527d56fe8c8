package dev.tallowpay.cluster.topology;

import dev.tallowpay.gateway.auth.Access;
import java.util.List;
import java.util.regex.Pattern;

/** Names the limits that are probably not what was meant. They cannot be refused, since a caller can have such an id. */
public final class LikelyTypos {
    /** A space or an invisible character at an end of the id, a wildcard, or a list. */
    private static final Pattern ODD =
            Pattern.compile("^\\w+:[\\p{Z}\\p{Cf}]|[\\p{Z}\\p{Cf}]$|\\*|[,;\\s](shopper|merchant|operator):");

    private LikelyTypos() {}

    public static List<String> in(Access access) {
        return access.limits().keySet().stream()
                .filter(subject -> ODD.matcher(subject).find())
                .sorted()
                .map(subject ->
                        "limits: \"%s\" holds only the caller with exactly that id, spaces and all. It is no pattern and no list."
                                .formatted(subject))
                .toList();
    }
}

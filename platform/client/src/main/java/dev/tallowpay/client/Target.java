package dev.tallowpay.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.client.Messages.Problem;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.Collections;
import java.util.Optional;

/** A path and query with the caller's texts in it, and what is wrong with those. */
record Target(String text, Optional<Problem> flaw, boolean longPoll) {
    /** Each {@code %s} of the pattern stands for one of the texts. */
    static Target of(String pattern, String... texts) {
        return new Target(
                pattern.formatted(Arrays.stream(texts).map(Target::escape).toArray()),
                Arrays.stream(texts)
                        .flatMap(text -> Flaws.ofText(text).stream())
                        .findFirst(),
                false);
    }

    /** A proxy refuses a path that climbs above the root, which takes four steps from inside the quotes. */
    static Target ofKey(String pattern, String key) {
        String quoted = Request.quote(key);
        boolean mayClimb = Collections.frequency(Arrays.asList(quoted.split("/", -1)), "..") >= 4;
        return new Target(
                of(pattern, mayClimb ? quoted.replace("/", "\\/") : quoted).text(), Flaws.ofKey(key), false);
    }

    /** Adds to the query that the gateway may hold the request for so long. */
    Target waiting(long millis) {
        return new Target(text + "&wait_ms=" + millis, flaw, millis > 0);
    }

    private static String escape(String segment) {
        return URLEncoder.encode(segment, UTF_8).replace("+", "%20");
    }
}

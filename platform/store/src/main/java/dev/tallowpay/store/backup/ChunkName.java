package dev.tallowpay.store.backup;

import java.util.Optional;
import java.util.regex.Pattern;

/**
 * What the name of a chunk of the log says, so that a cut is found from listings.
 *
 * @param fromMs the group's time at the entry before its first
 * @param untilMs at its last entry. So it has the end of any cut from the one time until just before the other
 * @param timeline names a stretch of the log that was shipped without a gap
 * @param view the SHA-256 of the view under which its entries were proposed, or {@link #NO_VIEW}
 */
record ChunkName(
        long fromMs, long untilMs, long firstIndex, long lastIndex, String timeline, String view, String sha256) {
    static final String NO_VIEW = "0";

    private static final Pattern FORM = Pattern.compile("(\\d{1,18}-){4}(\\p{XDigit}+-){2}\\p{XDigit}{64}");

    /** None for what a person or a tool has left in the folder. */
    static Optional<ChunkName> parse(String name) {
        return Optional.of(name)
                .filter(FORM.asMatchPredicate())
                .map(text -> text.split("-", -1))
                .map(part -> new ChunkName(
                        Long.parseLong(part[0]),
                        Long.parseLong(part[1]),
                        Long.parseLong(part[2]),
                        Long.parseLong(part[3]),
                        part[4],
                        part[5],
                        part[6]));
    }

    ChunkName withSha256(String other) {
        return new ChunkName(fromMs, untilMs, firstIndex, lastIndex, timeline, view, other);
    }

    String text() {
        return fromMs + "-" + untilMs + "-" + firstIndex + "-" + lastIndex + "-" + timeline + "-" + view + "-" + sha256;
    }
}

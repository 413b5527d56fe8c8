package dev.tallowpay.store.backup;

import java.util.Optional;
import java.util.regex.Pattern;

/** What the name of a base checkpoint says: the time and index of its last entry, and the timeline that goes on from it. */
public record BaseName(long timeMs, long index, String timeline, String sha256) {
    /** In place of a timeline, for a stand-in: the state of a group that has lost history. No log goes on from it. */
    static final String STAND_IN = "0";

    private static final Pattern FORM = Pattern.compile("(\\d{1,18}-){2}\\p{XDigit}+-\\p{XDigit}{64}");

    /** None for what a person or a tool has left in the folder. */
    static Optional<BaseName> parse(String name) {
        return Optional.of(name)
                .filter(FORM.asMatchPredicate())
                .map(text -> text.split("-", -1))
                .map(part -> new BaseName(Long.parseLong(part[0]), Long.parseLong(part[1]), part[2], part[3]));
    }

    String text() {
        return timeMs + "-" + index + "-" + timeline + "-" + sha256;
    }
}

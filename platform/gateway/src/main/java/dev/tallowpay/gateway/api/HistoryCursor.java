package dev.tallowpay.gateway.api;

import dev.tallowpay.store.api.EventDigests;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A place among a caller's events, as the API spells it: a sequence, and perhaps the {@link EventDigests digest} of its event. */
record HistoryCursor(long sequence, long digest) {
    private static final Pattern SPELLING = Pattern.compile("([0-9]+)(?:-([0-9a-f]{16}))?");

    static Optional<HistoryCursor> parse(String text) {
        Matcher parts = SPELLING.matcher(text.isEmpty() ? "0" : text);
        if (!parts.matches()) {
            return Optional.empty();
        }
        String digest = parts.group(2);
        return Optional.of(new HistoryCursor(
                Texts.wholeNumber(parts.group(1)),
                digest == null ? EventDigests.NONE : HexFormat.fromHexDigitsToLong(digest)));
    }

    String spell() {
        return digest == EventDigests.NONE
                ? Long.toString(sequence)
                : sequence + "-" + HexFormat.of().toHexDigits(digest);
    }
}

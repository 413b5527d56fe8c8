package dev.tallowpay.node.map;

import java.util.Optional;

/**
 * A host's answer to a {@link Motion}.
 *
 * @param held its newest map
 * @param highest the highest ballot that it has seen for the version
 * @param acceptedIn the ballot of the last proposal that it has been given; 0 if there is none
 */
public record Vote(ClusterMap held, long highest, long acceptedIn, Optional<ClusterMap> accepted) {
    /** No map has an empty line. */
    private static final String GAP = "\n\n";

    String format() {
        return highest
                + GAP
                + acceptedIn
                + GAP
                + MapText.format(held)
                + accepted.map(map -> "\n" + MapText.format(map)).orElse("");
    }

    public static Vote parse(String text) {
        String[] parts = text.split(GAP, -1);
        return new Vote(
                MapText.parse(parts[2]),
                Long.parseLong(parts[0]),
                Long.parseLong(parts[1]),
                parts.length > 3 ? Optional.of(MapText.parse(parts[3])) : Optional.empty());
    }
}

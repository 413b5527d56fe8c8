package dev.tallowpay.node.map;

import java.util.Optional;

/**
 * A host's answer to a {@link Motion}.
 *
 * @param held its newest map
 * @param highest the highest ballot that it has seen for the version
 * @param acceptedIn the ballot of the last proposal that it has been given; 0 if there is none
 * @param forgetful whether its folder has lost votes, on a version that it does not hold yet
 */
public record Vote(ClusterMap held, long highest, long acceptedIn, Optional<ClusterMap> accepted, boolean forgetful) {
    /** No map has an empty line. */
    private static final String GAP = "\n\n";

    String format() {
        return highest
                + GAP
                + acceptedIn
                + GAP
                + forgetful
                + GAP
                + MapText.format(held)
                + accepted.map(map -> "\n" + MapText.format(map)).orElse("");
    }

    public static Vote parse(String text) {
        String[] parts = text.split(GAP, -1);
        return new Vote(
                MapText.parse(parts[3]),
                Long.parseLong(parts[0]),
                Long.parseLong(parts[1]),
                parts.length > 4 ? Optional.of(MapText.parse(parts[4])) : Optional.empty(),
                Boolean.parseBoolean(parts[2]));
    }
}

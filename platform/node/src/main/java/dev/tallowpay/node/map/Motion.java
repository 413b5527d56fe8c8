package dev.tallowpay.node.map;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a command puts to a host about one version of the map: the two requests of Paxos, and a look that binds nobody.
 *
 * @param ballot 0 for a look
 * @param proposal empty to ask for a promise
 */
public record Motion(int version, long ballot, Optional<ClusterMap> proposal) {
    public static Motion look(int version) {
        return new Motion(version, 0, Optional.empty());
    }

    public boolean isLook() {
        return ballot == 0;
    }

    public List<String> words() {
        return Stream.concat(
                        Stream.of(Integer.toString(version), Long.toString(ballot)),
                        proposal.map(MapText::format).stream().flatMap(String::lines))
                .toList();
    }

    static Motion parse(List<String> words) {
        return new Motion(
                Integer.parseInt(words.get(0)),
                Long.parseLong(words.get(1)),
                Optional.of(String.join("\n", words.subList(2, words.size())))
                        .filter(text -> !text.isEmpty())
                        .map(MapText::parse));
    }
}

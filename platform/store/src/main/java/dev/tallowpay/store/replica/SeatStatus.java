package dev.tallowpay.store.replica;

import dev.tallowpay.raft.Raft;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What an operator sees of a replica's place in its group.
 *
 * @param voters as far as this replica knows
 * @param awaits the nodes without which it cannot go on
 * @param holders the same for commands, which must tell a seat's holders apart
 */
record SeatStatus(int generation, Hold hold, List<String> voters, List<String> awaits, Map<String, Object> holders) {
    enum Hold {
        /** It is catching up, or has no vote, or its predecessor still has one. */
        JOINING,
        HELD,
        /** A later holder has the seat, for good. */
        RETIRED
    }

    static final SeatStatus UNKNOWN = new SeatStatus(0, Hold.JOINING, List.of(), List.of(), Map.of());

    static SeatStatus of(Raft raft, Peers peers, DiskAges ages) {
        Hold hold = raft.membership().fences(peers.self(), peers.placement())
                ? Hold.RETIRED
                : raft.holdsVote() ? Hold.HELD : Hold.JOINING;
        return new SeatStatus(
                Holders.generation(peers.self()),
                hold,
                peers.names(raft.membership().voters()).stream().sorted().toList(),
                peers.names(raft.awaited()),
                Map.of(
                        "members",
                        labels(raft.membership().members(), peers),
                        "term",
                        raft.membership().at().term(),
                        "index",
                        raft.membership().at().index(),
                        "awaited",
                        labels(raft.awaited(), peers),
                        "age",
                        ages.own(),
                        "ages",
                        ages.known().entrySet().stream()
                                .collect(Collectors.toMap(age -> label(age.getKey(), peers), Map.Entry::getValue))));
    }

    private static List<String> labels(List<Integer> holders, Peers peers) {
        return holders.stream().map(holder -> label(holder, peers)).toList();
    }

    /** NAME@GENERATION. */
    private static String label(int holder, Peers peers) {
        return peers.names(List.of(holder)).getFirst() + "@" + Holders.generation(holder);
    }

    void addTo(Map<String, Object> facts) {
        facts.put("generation", generation);
        facts.put("seat", hold.name().toLowerCase(Locale.ROOT));
        facts.put("voters", voters);
        facts.put("holders", holders);
        if (!awaits.isEmpty()) {
            facts.put("awaits", awaits);
        }
    }
}

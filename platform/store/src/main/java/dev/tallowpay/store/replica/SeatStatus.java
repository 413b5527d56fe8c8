package dev.tallowpay.store.replica;

import dev.tallowpay.control.state.SeatPlacement;
import dev.tallowpay.raft.Raft;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * What an operator sees of a replica's place in its group.
 *
 * @param seats how many voters the group should have
 * @param voters as far as this replica knows
 * @param awaits the nodes without which it cannot go on
 */
record SeatStatus(int generation, Hold hold, int seats, List<String> voters, List<String> awaits) {
    enum Hold {
        /** It is catching up, or has no vote, or its predecessor still has one. */
        JOINING,
        HELD,
        /** A later holder has the seat, for good. */
        RETIRED
    }

    static final SeatStatus UNKNOWN = new SeatStatus(0, Hold.JOINING, 0, List.of(), List.of());

    static SeatStatus of(Raft raft, Peers peers) {
        Hold hold = raft.membership().fences(peers.self(), peers.placement())
                ? Hold.RETIRED
                : raft.holdsVote() ? Hold.HELD : Hold.JOINING;
        return new SeatStatus(
                SeatPlacement.generation(peers.self()),
                hold,
                peers.placement().size(),
                peers.names(raft.membership().voters()).stream().sorted().toList(),
                peers.names(raft.awaited()));
    }

    void addTo(Map<String, Object> facts) {
        facts.put("generation", generation);
        facts.put("seat", hold.name().toLowerCase(Locale.ROOT));
        facts.put("voters", voters);
        if (!awaits.isEmpty()) {
            facts.put("awaits", awaits);
        }
    }
}

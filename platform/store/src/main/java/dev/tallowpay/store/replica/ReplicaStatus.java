package dev.tallowpay.store.replica;

import dev.tallowpay.raft.Raft;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/**
 * What an operator sees of a replica.
 *
 * @param lag entries committed in the shard, as far as this replica has heard, and not yet applied here
 * @param problem what only an operator can put right; empty if nothing
 */
record ReplicaStatus(
        Raft.State role,
        long term,
        long commit,
        long applied,
        long lag,
        int backlog,
        long logBytes,
        boolean diskFailing,
        boolean fetchingSnapshot,
        boolean damaged,
        boolean refused,
        String problem,
        SeatStatus seat) {
    static final ReplicaStatus STARTING = new ReplicaStatus(
            Raft.State.REJOINING, 0, 0, 0, 0, 0, 0, false, false, false, false, "", SeatStatus.UNKNOWN);

    static ReplicaStatus refused(String problem) {
        return new ReplicaStatus(
                Raft.State.REJOINING, 0, 0, 0, 0, 0, 0, false, false, false, true, problem, SeatStatus.UNKNOWN);
    }

    static ReplicaStatus unstarted(String problem) {
        return new ReplicaStatus(
                Raft.State.REJOINING, 0, 0, 0, 0, 0, 0, true, false, false, false, problem, SeatStatus.UNKNOWN);
    }

    Map<String, Object> toMap() {
        Map<String, Object> facts = new LinkedHashMap<>();
        facts.put("role", refused ? "refused" : role.name().toLowerCase(Locale.ROOT));
        facts.put("term", term);
        facts.put("commit", commit);
        facts.put("applied", applied);
        facts.put("lag", lag);
        facts.put("backlog", backlog);
        facts.put("log_bytes", logBytes);
        facts.put("disk_failing", diskFailing);
        facts.put("fetching_snapshot", fetchingSnapshot);
        facts.put("damaged", damaged);
        if (!refused) {
            seat.addTo(facts);
        }
        if (!problem.isEmpty()) {
            facts.put("problem", problem);
        }
        return facts;
    }
}

package dev.tallowpay.store.settlement;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Whether a shard and the others hold the same history of settlement.
 *
 * @param shards how many it has heard of, itself included
 * @param comparedTerm the last term in which it has compared with all of them, and heard where they believe its slots to be
 * @param comparedTerms the same for each shard, by its number. It is always up to date with itself
 * @param witnesses the shards that recollect something which this one lacks
 * @param losers the shards that lack something which this one recollects
 */
public record Agreement(
        int shards, long comparedTerm, List<Long> comparedTerms, List<Integer> witnesses, List<Integer> losers) {
    /** Of a state that is not open, or of an earlier format. */
    public static final Agreement UNKNOWN = new Agreement(0, 0, List.of(), List.of(), List.of());

    /** In a replica's status. */
    public static final String HISTORY_LOST = "history_lost";

    /** Whether it has compared in this term, with at least so many shards in all, but for the exempt. */
    public boolean compared(long term, int leastShards, List<Integer> exempt) {
        return shards > 0
                && comparedWith(
                        term,
                        IntStream.range(0, Math.max(shards, leastShards))
                                .boxed()
                                .filter(shard -> !exempt.contains(shard))
                                .toList());
    }

    /** Whether it has compared with each of these shards in this term. */
    public boolean comparedWith(long term, List<Integer> others) {
        return others.stream().allMatch(shard -> shard < comparedTerms.size() && comparedTerms.get(shard) == term);
    }

    public boolean lostHistory() {
        return !witnesses.isEmpty();
    }

    public Map<String, Object> toMap() {
        Map<String, Object> facts = new LinkedHashMap<>();
        facts.put("groups", shards);
        facts.put("compared_term", comparedTerm);
        facts.put("compared_terms", comparedTerms);
        if (lostHistory()) {
            facts.put(HISTORY_LOST, "this group lacks writes that groups " + witnesses + " have heard of");
        }
        if (!losers.isEmpty()) {
            facts.put("history_lost_by", "groups " + losers);
        }
        return facts;
    }
}

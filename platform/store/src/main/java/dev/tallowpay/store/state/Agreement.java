package dev.tallowpay.store.state;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Whether a shard and the others hold the same history of settlement.
 *
 * @param comparedTerm the last term in which it has compared with all of them
 * @param witnesses the shards that recollect something which this one lacks
 * @param losers the shards that lack something which this one recollects
 */
record Agreement(long comparedTerm, List<Integer> witnesses, List<Integer> losers) {
    Map<String, Object> toMap() {
        Map<String, Object> facts = new LinkedHashMap<>();
        facts.put("compared_term", comparedTerm);
        if (!witnesses.isEmpty()) {
            facts.put("history_lost", "this group lacks payments that groups " + witnesses + " have settled with it");
        }
        if (!losers.isEmpty()) {
            facts.put("history_lost_by", "groups " + losers);
        }
        return facts;
    }
}

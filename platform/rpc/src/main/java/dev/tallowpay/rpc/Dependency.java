package dev.tallowpay.rpc;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's way to another tier: one guarded route for each flow and shard, made when first used. */
final class Dependency implements Service {
    private static final Duration STAFFING_PERIOD = Duration.ofMillis(500);

    private final Node node;
    private final Tier tier;
    private final Links links;
    private final Policy policy;
    private final CallMetrics callMetrics;
    private final @Nullable Service[][] routes;
    private final @Nullable Service[][] guards;

    private final List<Subset> inShifts = new ArrayList<>();
    private long calls;
    private long countedSince;

    Dependency(Node node, Tier tier, Links links, Policy policy, CallMetrics callMetrics) {
        this.node = node;
        this.tier = tier;
        this.links = links;
        this.policy = policy;
        this.callMetrics = callMetrics;
        routes = new Service[Flow.values().length][node.roster().shards()];
        guards = new Service[Flow.values().length][node.roster().shards()];
        countedSince = node.loop().nanos();
    }

    @Override
    public void call(Call call, Consumer<Reply> done) {
        Flow flow = call.context().flow();
        Service route = routes[flow.ordinal()][call.shard()];
        if (route == null) {
            var wire = new Route(node.loop(), links, subset(call.shard()), policy.heedsSilence(), node.observer());
            Service guarded = policy.outbound(node, tier, flow, call.shard(), wire);
            guards[flow.ordinal()][call.shard()] = guarded;
            route = callMetrics.countMade(tier, flow, guarded);
            routes[flow.ordinal()][call.shard()] = route;
        }
        calls++;
        route.call(call, done);
    }

    @Override
    public @Nullable Reply turnAway(Flow flow, int shard) {
        Service guarded = guards[flow.ordinal()][shard];
        return guarded == null ? null : guarded.turnAway(flow, shard);
    }

    @Override
    public void dismissed(Flow flow) {
        policy.dismissed(flow);
    }

    private Subset subset(int shard) {
        Subset subset = Subset.of(node.roster(), node.self(), tier, shard);
        if (subset.worksInShifts()) {
            if (inShifts.isEmpty()) {
                node.loop().every(STAFFING_PERIOD, this::staff);
            }
            inShifts.add(subset);
        }
        return subset;
    }

    private void staff() {
        long now = node.loop().nanos();
        double callsPerS = calls * 1e9 / (now - countedSince);
        inShifts.forEach(subset -> subset.carry(callsPerS));
        calls = 0;
        countedSince = now;
    }
}

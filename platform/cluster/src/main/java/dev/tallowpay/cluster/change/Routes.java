package dev.tallowpay.cluster.change;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Consoles;
import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.node.map.Posting;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds out whether arrivals can call, and be called by, the nodes that they are to work with on other machines. A node's
 * own readiness says nothing of that. Only nodes that stay and that answer count, so a dead one holds nothing up.
 */
final class Routes {
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Map<Tier, Set<Tier>> CALLS = Map.of(
            Tier.GATEWAY, Set.of(Tier.PRICING),
            Tier.PRICING, Set.of(Tier.LEDGER, Tier.STORE),
            Tier.LEDGER, Set.of(Tier.STORE));

    private record Route(Posting caller, Posting callee) {}

    private final Cluster cluster;
    private final Consoles consoles;

    Routes(Cluster cluster, Consoles consoles) {
        this.cluster = cluster;
        this.consoles = consoles;
    }

    /** Those of these running arrivals that lack a route, each with the first that it lacks. */
    Map<Posting, String> lacking(ClusterMap map, List<Posting> arrivals) {
        List<Posting> partners = Stream.of(Tier.values())
                .flatMap(tier -> map.intended(tier).stream())
                .filter(node -> node.inForce() || arrivals.contains(node))
                .filter(node -> arrivals.stream().anyMatch(other -> calls(node, other) || calls(other, node)))
                .toList();
        Census census = new Census(cluster, consoles, partners);
        // One node stands for its tier on its machine.
        List<Posting> samples = List.copyOf(partners.stream()
                .filter(census::ready)
                .collect(Collectors.toMap(
                        node -> List.of(node.address(), node.tier()), node -> node, (first, _) -> first))
                .values());
        Map<Posting, List<Route>> byCaller = arrivals.stream()
                .flatMap(node ->
                        samples.stream().flatMap(other -> Stream.of(new Route(node, other), new Route(other, node))))
                .filter(route -> calls(route.caller, route.callee))
                .collect(Collectors.groupingBy(Route::caller, LinkedHashMap::new, Collectors.toList()));
        Map<Posting, String> lacking = new LinkedHashMap<>();
        Consoles.each(byCaller.values(), this::broken).stream()
                .flatMap(List::stream)
                .forEach(route -> lacking.putIfAbsent(
                        arrivals.contains(route.callee) ? route.callee : route.caller,
                        "a route from %s on %s to %s at %s"
                                .formatted(
                                        route.caller.name(),
                                        route.caller.host(),
                                        route.callee.name(),
                                        target(route.callee))));
        return lacking;
    }

    /** Of one caller's routes. */
    private List<Route> broken(List<Route> routes) {
        String[] words = Stream.concat(Stream.of("reach"), routes.stream().map(route -> target(route.callee)))
                .toArray(String[]::new);
        try {
            List<String> unreached = consoles.ask(cluster.slot(routes.getFirst().caller), PATIENCE, words)
                    .path("unreached")
                    .valueStream()
                    .map(JsonNode::asText)
                    .toList();
            return routes.stream()
                    .filter(route -> unreached.contains(target(route.callee)))
                    .toList();
        } catch (IOException noOpinion) {
            return List.of();
        }
    }

    private static boolean calls(Posting caller, Posting callee) {
        return CALLS.getOrDefault(caller.tier(), Set.of()).contains(callee.tier())
                && !caller.address().equals(callee.address());
    }

    private static String target(Posting node) {
        return node.address() + ":" + node.ports().link();
    }
}

package dev.tallowpay.node;

import dev.tallowpay.node.map.MapFollower;
import dev.tallowpay.node.tls.CertificateWatch;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Role;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.api.Placement;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a node says of itself. Readiness never depends on a dependency or on load: a supervisor that restarted nodes
 * for those would turn a stall elsewhere into a cold start here.
 */
final class Health {
    private final Node node;
    private final Role role;
    private final MapFollower map;
    private final Membership membership;
    private final CertificateWatch certificates;
    private final Shedding shedding;
    private final String folder = FolderMark.of(Path.of("."));
    private boolean draining;

    Health(Node node, Role role, MapFollower map, Membership membership, CertificateWatch certificates) {
        this.certificates = certificates;
        this.membership = membership;
        this.map = map;
        this.node = node;
        this.role = role;
        this.shedding =
                new Shedding(node.self().tier(), node.metrics(), node.loop().nanos());
        node.loop().every(Shedding.PERIOD, () -> shedding.mark(node.loop().nanos()));
        certificates.register(node.metrics());
        certificates.logNews();
        node.loop().every(Duration.ofMinutes(1), certificates::logNews);
        ProcessMetrics.register(node.metrics());
        GaugeWithCallback.builder()
                .name("tallowpay_node_ready")
                .help("1 if this node has started and is not draining.")
                .callback(out -> out.call(ready() ? 1 : 0))
                .register(node.metrics());
    }

    void beginDraining() {
        draining = true;
    }

    boolean ready() {
        return !draining && role.ready() && !membership.isAsking();
    }

    String state() {
        if (draining) {
            return "draining";
        }
        return ready() ? "ready" : "starting";
    }

    Map<String, Object> status() {
        Map<String, Object> facts = new LinkedHashMap<>();
        facts.put("name", node.self().name());
        facts.put("pid", ProcessHandle.current().pid());
        facts.put(FolderMark.FACT, folder);
        facts.put("address", map.address());
        facts.put("state", state());
        if (membership.awaitsConfirmation()) {
            facts.put("refusing", "until two replicas of a store group confirm the token key");
        }
        facts.putAll(certificates.facts());
        new TreeMap<>(role.status()).forEach(facts::putIfAbsent);
        facts.put("map", map.versionInUse());
        if (node.self().tier() == Tier.GATEWAY) {
            facts.put("shards", Placement.of(node.roster().slots()).shards());
        }
        List<String> unresolved = map.unresolved();
        if (!unresolved.isEmpty()) {
            facts.put("unresolved", unresolved);
        }
        facts.put("shedding_per_s", shedding.perSecond(node.loop().nanos()));
        return facts;
    }
}

package dev.tallowpay.cluster.topology;

import dev.tallowpay.gateway.auth.Access;
import dev.tallowpay.gateway.auth.Issuer;
import dev.tallowpay.node.admin.JsonLine;
import dev.tallowpay.node.config.KeyFiles;
import dev.tallowpay.rpc.Tier;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.snakeyaml.engine.v2.api.Dump;
import org.snakeyaml.engine.v2.api.DumpSettings;
import org.snakeyaml.engine.v2.common.FlowStyle;

/** Writes a topology with every size and default spelled out, so that it means the same on any machine. */
public final class TopologyWriter {
    private TopologyWriter() {}

    public static String write(Topology topology) {
        Map<String, Object> root = new LinkedHashMap<>();
        root.put("name", topology.name());
        root.put("opening_credit", topology.openingCredit());
        for (Tier tier : Tier.values()) {
            Map<String, Object> plan = tierPlan(topology.tier(tier));
            if (tier == Tier.STORE) {
                plan.put("replicas", topology.resilience().replicas());
            }
            root.put(tier.label(), plan);
        }
        root.put("repair_after", topology.resilience().repairAfter().toMillis() + "ms");
        root.put("restart", topology.resilience().restart());
        if (topology.resilience().standbys() != Resilience.DEFAULT.standbys()) {
            root.put("standbys", topology.resilience().standbys().name().toLowerCase(Locale.ROOT));
        }
        root.put("catch_up", topology.catchUp().label());
        if (!topology.hosts().equals(List.of(Host.LOCAL))) {
            Map<String, Object> hosts = new LinkedHashMap<>();
            topology.hosts().forEach(host -> hosts.put(host.name(), host(host)));
            root.put("hosts", hosts);
        }
        topology.basePort().ifPresent(port -> root.put("base_port", port));
        // Left out when it is the default, so that giving the hosts other addresses turns it on.
        if (topology.tls() || !topology.hosts().stream().allMatch(Host::isLoopback)) {
            root.put("tls", topology.tls());
        }
        root.put("public_admin", topology.publicAdmin());
        KeyFiles own = topology.gatewayCertificate();
        if (own != null) {
            root.put(
                    "gateway_certificate",
                    Map.of(
                            "chain",
                            own.certificate().toString(),
                            "key",
                            own.key().toString()));
        }
        topology.archive().ifPresent(archive -> root.put("archive", archive.keys()));
        topology.tracing()
                .ifPresent(tracing -> root.put(
                        "tracing",
                        new TreeMap<>(Map.of(
                                "endpoint",
                                tracing.endpoint().toString(),
                                "sample",
                                BigDecimal.valueOf(tracing.sample()).toPlainString()))));
        if (topology.sameGatewayPort()) {
            root.put("same_gateway_port", true);
        }
        Access access = topology.access();
        if (!access.issuers().isEmpty()) {
            root.put(
                    "issuers",
                    access.issuers().stream().map(TopologyWriter::issuer).toList());
        }
        if (!access.corsOrigins().isEmpty()) {
            root.put("cors_origins", access.corsOrigins());
        }
        if (!access.limits().isEmpty()) {
            root.put("limits", new TreeMap<>(access.limits()));
        }
        if (access.requiresOffers()) {
            root.put("offers", "required");
        }
        return new Dump(DumpSettings.builder()
                        .setDefaultFlowStyle(FlowStyle.BLOCK)
                        .build())
                .dumpToString(root);
    }

    private static Map<String, Object> tierPlan(TierPlan plan) {
        Map<String, Object> keys = new LinkedHashMap<>();
        keys.put("nodes", plan.nodes());
        if (plan.spare() > 0) {
            keys.put("spare", plan.spare());
        }
        keys.put("heap_mib", plan.heapMib());
        keys.put("retry_share", BigDecimal.valueOf(plan.retryShare()).toPlainString());
        keys.put("turn_pause", plan.turnPause().toNanos() / 1_000 + "us");
        if (!plan.cpus().isEmpty()) {
            keys.put("cpus", plan.cpus().stream().map(String::valueOf).collect(Collectors.joining(",")));
        }
        if (!plan.jvmFlags().isEmpty()) {
            keys.put("jvm_flags", plan.jvmFlags());
        }
        return keys;
    }

    /** As an item of a topology's list. JSON is YAML too. */
    public static String line(Issuer issuer) {
        return new String(JsonLine.of(issuer(issuer)), StandardCharsets.UTF_8).strip();
    }

    private static Map<String, Object> issuer(Issuer issuer) {
        Map<String, Object> keys = new LinkedHashMap<>();
        keys.put("issuer", issuer.issuer());
        keys.put("jwks_url", issuer.jwksUrl().toString());
        keys.put("audience", issuer.audience());
        keys.put("role", issuer.role().label());
        // Spelled out, it would hand these accounts to whichever provider is later written over this one.
        if (!issuer.accountNamespace().equals(issuer.issuer())) {
            keys.put("account_namespace", issuer.accountNamespace());
        }
        return keys;
    }

    private static Map<String, Object> host(Host host) {
        Map<String, Object> keys = new LinkedHashMap<>();
        keys.put("address", host.address());
        keys.put("tiers", host.tiers().stream().sorted().map(Tier::label).toList());
        if (!host.zone().isEmpty()) {
            keys.put("zone", host.zone());
        }
        return keys;
    }
}

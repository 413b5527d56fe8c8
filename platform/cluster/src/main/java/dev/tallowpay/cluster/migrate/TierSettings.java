package dev.tallowpay.cluster.migrate;

import dev.tallowpay.cluster.folder.TopologyFiles;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.OldFolder;
import dev.tallowpay.node.config.KeyFiles;
import dev.tallowpay.rpc.Tier;
import java.nio.file.Files;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * In the earlier releases a tier's settings counted only on the hosts that ran it. Now any host's topology can become all
 * hosts', so each takes the settings of its other tiers from where they counted.
 *
 * @param known the view of hosts that have migrated already
 */
record TierSettings(TopologyFiles files, OldFolder own, OldFolders heard, Optional<ClusterState> known) {
    Topology mergeInto(Topology settings) {
        Topology merged = settings;
        for (Tier tier : Tier.values()) {
            merged = merged.withSettingsOf(sources(tier).findFirst().orElse(merged), tier);
        }
        // No host starts without the gateways' certificate, which each may have kept in another place.
        KeyFiles certificate = merged.gatewayCertificate();
        return certificate == null
                        || (Files.isReadable(certificate.certificate()) && Files.isReadable(certificate.key()))
                ? merged
                : merged.withGatewayCertificate(settings.gatewayCertificate());
    }

    /** The tiers that some host has run with other settings than these. */
    List<String> disputedIn(Topology merged) {
        return Stream.of(Tier.values())
                .filter(tier -> sources(tier)
                        .anyMatch(other -> !merged.withSettingsOf(other, tier).equals(merged)))
                .map(Tier::label)
                .toList();
    }

    private Stream<Topology> sources(Tier tier) {
        List<String> hosts = heard.map().hostsOf(tier);
        Stream<String> texts = heard.folders().stream()
                .filter(folder -> !Collections.disjoint(folder.getHostsList(), hosts))
                .sorted(Comparator.comparing((OldFolder folder) -> !folder.equals(own))
                        .thenComparing(folder -> folder.getHosts(0)))
                .map(OldFolder::getTopology);
        return Stream.concat(texts, known.map(view -> view.getSpec().getSettings()).stream())
                .filter(text -> !text.isEmpty())
                .distinct()
                .map(files::read);
    }
}

package dev.tallowpay.cluster.migrate;

import com.google.protobuf.ByteString;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.folder.EarlierRelease;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.folder.HandOut;
import dev.tallowpay.cluster.folder.Secrets;
import dev.tallowpay.cluster.layout.FirstLayout;
import dev.tallowpay.cluster.layout.OwnHosts;
import dev.tallowpay.cluster.layout.Ports;
import dev.tallowpay.cluster.layout.TopologySpec;
import dev.tallowpay.cluster.process.Processes;
import dev.tallowpay.cluster.topology.Host;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.control.plan.MapImport;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.state.RefusedException;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.OldFolder;
import dev.tallowpay.control.wire.Spec;
import dev.tallowpay.node.config.Tls;
import dev.tallowpay.node.config.WrappingKey;
import dev.tallowpay.node.tls.TlsContexts;
import dev.tallowpay.rpc.LinkTls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the folder of a release without a control group into one of this release. The hosts compare their folders, and so
 * all come to the same charter. The earlier release is shut out first and the map is put away last, so it can be interrupted and repeated.
 */
public record Migration(Folder folder) {
    /** What only the earlier releases read. */
    private static final List<String> OUTDATED = List.of(
            "token.key.previous",
            "link.key.previous",
            "salt.key",
            "founding",
            "placement",
            "placement-before-edits",
            "replaced-token-keys",
            "disputed-token-keys",
            "token-key-notes",
            "token-key-standing",
            "known-backups");

    public boolean isDue() {
        return new EarlierRelease(folder).showsInFolder();
    }

    /** Does nothing to any other folder. */
    public void run() {
        run(_ -> {});
    }

    /** The same, and says whom it waits for. */
    public void run(Consumer<String> notes) {
        if (isDue()) {
            folder.whileLocked(() -> {
                if (isDue()) {
                    migrate(notes);
                }
            });
        }
    }

    private void migrate(Consumer<String> notes) {
        if (folder.view().plan().isEmpty()) {
            if (new Processes(folder).anyRunning()) {
                new EarlierRelease(folder).requireNone();
            }
            folder.requireNoRestore();
            Topology settings = folder.topologies().inForce();
            OldMap map = OldMap.read(folder, maps()).orElseGet(() -> firstMap(settings));
            if (wasNeverStarted()) {
                replan(map.shape(settings, declaredZones()), map);
            } else {
                adopt(settings, map, notes);
            }
        }
        OUTDATED.forEach(name -> folder.delete(file(name)));
        folder.delete(file("map.migrated"));
        folder.rename(maps(), file("map.migrated"));
    }

    /** Its token key goes, since a copy of the folder may have begun a cluster with it. It is as old as its link key. */
    private void replan(Topology topology, OldMap map) {
        new HandOut(folder)
                .issue(Instant.ofEpochMilli(folder.linkSecret().toFile().lastModified()));
        putInForce(topology, 0);
        Secrets.provideWrappingKey(folder);
        folder.delete(folder.tokenKey());
        folder.delete(folder.clusterId());
        folder.view()
                .putPlan(FirstLayout.of(
                        topology,
                        folder.topologies().portableText(topology),
                        map.ports().getMin()));
    }

    private void adopt(Topology settings, OldMap map, Consumer<String> notes) {
        OldFolder own = describe(map.shape(settings, Map.of()), map);
        try (Rendezvous hosts = new Rendezvous(own, editedAddresses(), tls(settings))) {
            Optional<ClusterState> known = folder.view().read().or(() -> hosts.await(notes));
            OldFolders newest = hosts.folders();
            TierSettings tiers = new TierSettings(folder.topologies(), own, newest, known);
            Topology merged = tiers.mergeInto(settings);
            Topology topology = newest.map()
                    .shape(
                            newest.gatewaySettings().map(merged::withShared).orElse(merged),
                            known.map(Migration::zonesOf).orElseGet(newest::zones));
            if (!newest.agreeOnSettings()) {
                notes.accept(
                        "The hosts differ in issuers, cors_origins or catch_up. The cluster keeps only the issuers and"
                                + " origins that all hosts with gateways have, so check them in topology.yaml");
            }
            List<String> disputed = tiers.disputedIn(merged);
            if (!disputed.isEmpty()) {
                notes.accept("The hosts differ in the settings of " + disputed
                        + ". From the next 'apply' on all have the same, so check them in topology.yaml");
            }
            ClusterState view = known.orElseGet(() -> charter(topology, newest));
            if (Keys.accepted(view.getTokenKeys()).stream()
                    .anyMatch(key -> wrappingKey(newest).unwrap(key.getSecret()).isPresent())) {
                folder.write(
                        folder.wrappingKey(),
                        Secrets.wrappingKeyFrom(newest.tokenKeys().getLast()));
            }
            // With an earlier version, the view's shape and shared settings take the place of this host's own.
            putInForce(topology, agrees(view, topology) ? view.getSpecVersion() : 0);
            folder.view().keep(view);
            folder.topologies().takeSettingsOf(merged);
            folder.view().putPlan(view);
        }
    }

    private WrappingKey wrappingKey(OldFolders newest) {
        return new WrappingKey(
                folder.wrappingKey(), Secrets.wrappingKeyFrom(newest.tokenKeys().getLast()));
    }

    private static boolean agrees(ClusterState view, Topology topology) {
        Spec own = TopologySpec.of(topology, "", view, view.getSpec().getBasePort());
        return own.getTiersList().equals(view.getSpec().getTiersList())
                && own.getHostsList().equals(view.getSpec().getHostsList())
                && own.getNodeSettingsMap().equals(view.getSpec().getNodeSettingsMap());
    }

    private OldFolder describe(Topology topology, OldMap map) {
        List<String> disputed = lines("disputed-token-keys");
        return OldFolder.newBuilder()
                .setCluster(clusterId(salt()))
                .addAllHosts(new TreeSet<>(new OwnHosts(folder.host()).among(topology.hosts())))
                .setMap(map.text())
                .setTopology(folder.topologies().portableText(topology))
                .putAllNodeSettings(topology.shared().toMap())
                .putAllZones(declaredZones())
                .addAllTokenKeys(keys(folder.tokenKey()))
                .addAllLinkKeys(keys(folder.linkSecret()))
                .addAllReplacedTokenKeys(lines("replaced-token-keys").stream()
                        .filter(key -> !disputed.contains(key))
                        .toList())
                .build();
    }

    private List<String> lines(String name) {
        return folder.text(file(name)).stream().flatMap(String::lines).toList();
    }

    /** The earlier releases had none. They cannot wait as other edits do, or replicas would move to suit inferred ones. */
    private Map<String, String> declaredZones() {
        return folder.topologies().wanted().hosts().stream()
                .filter(host -> !host.zone().isEmpty())
                .collect(Collectors.toMap(Host::name, Host::zone));
    }

    private static Map<String, String> zonesOf(ClusterState view) {
        return view.getSpec().getHostsList().stream()
                .collect(Collectors.toMap(host -> host.getName(), host -> host.getZone()));
    }

    /** The hosts may have moved since they were stopped. */
    private Map<String, String> editedAddresses() {
        List<Host> before = folder.topologies().inForce().hosts();
        return folder.topologies().wanted().hosts().stream()
                .filter(host -> !before.contains(host))
                .collect(Collectors.toMap(Host::name, Host::address));
    }

    private @Nullable LinkTls tls(Topology settings) {
        if (!settings.tls() || !Files.exists(folder.linkIdentity().certificate())) {
            return null;
        }
        try {
            return TlsContexts.links(
                    new Tls(folder.authority().certificate(), folder.linkIdentity(), folder.gatewayIdentity(settings)));
        } catch (IOException | IllegalArgumentException e) {
            throw new InputException("cannot use the certificates of " + folder.dir() + ": " + e.getMessage());
        }
    }

    private byte[] salt() {
        return Files.exists(file("salt.key")) ? folder.read(file("salt.key")) : Secrets.derive(folder, "salt");
    }

    private ClusterState charter(Topology topology, OldFolders newest) {
        OldMap map = newest.map();
        // The agents' ports follow the nodes', as in a new cluster.
        Spec spec = TopologySpec.of(
                topology,
                folder.topologies().portableText(topology),
                ClusterState.getDefaultInstance(),
                map.ports().getMax() + 1);
        try {
            return new MapImport(
                            map.text(),
                            spec,
                            clusterId(salt()),
                            ByteString.copyFrom(salt()),
                            newest.tokenKeys().stream()
                                    .map(wrappingKey(newest)::wrap)
                                    .toList(),
                            newest.linkKeys())
                    .charter();
        } catch (RefusedException e) {
            throw new InputException(e);
        }
    }

    /** The earlier releases cannot read what this writes. An edit of the users' file stays an edit. */
    private void putInForce(Topology topology, long specVersion) {
        folder.topologies().putInForceBesideEdit(topology, specVersion);
    }

    /** Such a folder's only topology is the users' file, which may have been edited since it ran. */
    private OldMap firstMap(Topology topology) {
        folder.text(file("placement"))
                .map(groups -> groups.lines().count())
                .filter(shards -> shards != topology.shards())
                .ifPresent(shards -> {
                    throw new InputException(
                            "the data in %s is in %s shards; put back the topology that it last ran with, and use 'apply' once it is up"
                                    .formatted(folder.dir(), shards));
                });
        OldMap map = OldMap.first(
                topology,
                topology.basePort()
                        .orElseGet(() -> folder.text(folder.run("base-port"))
                                .map(Integer::parseInt)
                                .orElseGet(() -> Ports.findRun(topology.portCount()))));
        map.writeTo(folder, maps());
        return map;
    }

    /** Release 0.4.0 left no mark of that, but for a cluster.json without a pid. */
    private boolean wasNeverStarted() {
        Optional<String> manifest = folder.text(folder.manifest());
        return !folder.hasRunNodes()
                && (Files.exists(file("founding/unstarted"))
                        || manifest.filter(text -> !text.contains("founds_by_permit")
                                        && !text.matches("(?s).*\"pid\"\\s*:\\s*[0-9].*"))
                                .isPresent());
    }

    private long clusterId(byte[] salt) {
        if (!Files.exists(folder.clusterId())) {
            return UUID.nameUUIDFromBytes(salt).getLeastSignificantBits();
        }
        return folder.text(folder.clusterId())
                .filter(text -> text.matches("\\p{XDigit}{16}"))
                .map(HexFormat::fromHexDigitsToLong)
                .orElseThrow(
                        () -> new InputException(
                                folder.clusterId()
                                        + " must hold the cluster's 16 hex digits, as the file log/identity in any store node's data folder does"));
    }

    private List<ByteString> keys(Path current) {
        if (Files.exists(Path.of(current + ".next"))) {
            throw new InputException(
                    current
                            + ".next is waiting; finish that rotation with the earlier release, or move the file away on every host");
        }
        Path previous = Path.of(current + ".previous");
        return (Files.exists(previous) ? Stream.of(previous, current) : Stream.of(current))
                .map(file -> Secrets.read(folder, file))
                .distinct()
                .toList();
    }

    private Path maps() {
        return new EarlierRelease(folder).maps();
    }

    private Path file(String name) {
        return folder.dir().resolve(name);
    }
}

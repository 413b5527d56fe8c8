package dev.tallowpay.cluster.seed;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.layout.Layout;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.cluster.topology.TopologyWriter;
import dev.tallowpay.control.plan.MapImport;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.files.Sha256;
import dev.tallowpay.gateway.auth.Access;
import dev.tallowpay.node.config.KeyFiles;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a backup keeps of a cluster's folder: its topology, its state, and the certificates that its clients depend on. It has
 * no token key and no link key, so a restored cluster accepts neither the old one's tokens nor its nodes.
 *
 * @param secrets in Base64, by their paths in the folder, with the private keys {@linkplain SealedKeys sealed}. Token keys among those of an earlier release are ignored
 * @param slots which shard holds which slots, in a backup of the releases that kept a map
 * @param state the control group's, without keys, in Base64. Backups of earlier releases have none
 */
public record Blueprint(
        String topology,
        int shards,
        long openingCredit,
        Map<String, String> secrets,
        @Nullable String slots,
        @Nullable String state) {
    public static Blueprint of(Cluster cluster) {
        Folder folder = cluster.folder();
        Topology topology = cluster.topology();
        Map<String, String> secrets = new TreeMap<>();
        for (Path file :
                List.of(folder.authority().certificate(), folder.authority().key())) {
            if (Files.exists(file)) {
                secrets.put(name(folder, file), encode(folder, file));
            }
        }
        KeyFiles own = topology.gatewayCertificate();
        if (own != null) {
            KeyFiles kept = folder.keptCertificate();
            secrets.put(name(folder, kept.certificate()), encode(folder, own.certificate()));
            secrets.put(name(folder, kept.key()), encode(folder, own.key()));
        }
        return of(cluster.layout(), SealedKeys.seal(folder, secrets));
    }

    /** An archive has only the view, and so no certificates. */
    public static Blueprint of(ClusterState view) throws IOException {
        return of(new Layout(view, parse(view.getSpec().getSettings())), Map.of());
    }

    public Access access() throws IOException {
        return parse(topology).access();
    }

    /** Whether it has a certificate that callers may depend on, and that this folder does without. */
    boolean hasOtherCertificates(Folder folder, Topology own) {
        Path file = folder.authority().certificate();
        return own.gatewayCertificate() == null
                && Files.exists(file)
                && (has(folder, folder.keptCertificate().certificate())
                        || (has(folder, file) && !Arrays.equals(folder.read(file), contents(folder, file))));
    }

    /**
     * With the private keys that a restore into this folder can read.
     *
     * @param alone no other host must come to the same result
     */
    Blueprint openedFor(Folder folder, boolean alone) {
        return new Blueprint(topology, shards, openingCredit, SealedKeys.open(secrets, folder, alone), slots, state);
    }

    private static Topology parse(String text) throws IOException {
        Path file = Files.createTempFile("tallowpay-", ".yaml");
        try {
            return Topology.loadRecorded(Files.writeString(file, text));
        } finally {
            Files.delete(file);
        }
    }

    private static Blueprint of(Layout layout, Map<String, String> secrets) {
        Topology topology = layout.settings()
                .withNodes(Map.of(
                        Tier.STORE,
                        layout.groupsThatCanStay()
                                * layout.settings().resilience().replicas()));
        return new Blueprint(
                TopologyWriter.write(topology),
                topology.shards(),
                topology.openingCredit(),
                secrets,
                null,
                Base64.getEncoder().encodeToString(Keys.without(layout.view()).toByteArray()));
    }

    /** The same for all blueprints that make the same folder. */
    String digest() {
        return Sha256.of((topology + secrets).getBytes(UTF_8));
    }

    /** The saved state, or as much of one as a restore needs. */
    ClusterState savedState() throws IOException {
        if (state != null) {
            return ClusterState.parseFrom(Base64.getDecoder().decode(state));
        }
        return MapImport.ofBackup(Objects.requireNonNullElse(slots, shards + " "), shards, openingCredit);
    }

    boolean has(Folder folder, Path... files) {
        return List.of(files).stream().allMatch(file -> secrets.containsKey(name(folder, file)));
    }

    /** Of a file that it {@linkplain #has has}. */
    byte[] contents(Folder folder, Path file) {
        return Base64.getDecoder().decode(secrets.get(name(folder, file)));
    }

    /** Writes these files, if it has them all. */
    void putBack(Folder folder, Path... files) {
        if (has(folder, files)) {
            for (Path file : files) {
                folder.write(file, contents(folder, file));
            }
        }
    }

    /**
     * The user's own certificate stays where it is renewed, if this machine has it. Otherwise the topology is given the
     * backup's copy. If its key cannot be decrypted, the data is restored all the same, and the cluster's authority signs one.
     */
    Topology withCertificateAtHand(Folder folder, Topology topology) {
        KeyFiles own = topology.gatewayCertificate();
        if (own == null) {
            return topology;
        }
        KeyFiles kept = folder.keptCertificate();
        if (Files.isReadable(own.certificate()) && Files.isReadable(own.key())) {
            if (!own.key().endsWith(name(folder, kept.key()))) {
                return topology;
            }
            // An earlier restore's copy, which may go with that folder.
            folder.write(kept.certificate(), folder.read(own.certificate()));
            folder.write(kept.key(), folder.read(own.key()));
            return topology.withGatewayCertificate(kept);
        }
        if (has(folder, kept.certificate()) && !has(folder, kept.key())) {
            return topology.withGatewayCertificate(null);
        }
        if (!secrets.containsKey(name(folder, kept.key()))) {
            throw new InputException(
                    "this backup has no copy of the gateway_certificate; put it at %s and its key at %s, and run this again"
                            .formatted(own.certificate(), own.key()));
        }
        putBack(folder, kept.certificate(), kept.key());
        return topology.withGatewayCertificate(kept);
    }

    private static String encode(Folder folder, Path file) {
        return Base64.getEncoder().encodeToString(folder.read(file));
    }

    private static String name(Folder folder, Path file) {
        return folder.dir().relativize(file).toString();
    }
}

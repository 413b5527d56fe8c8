package dev.tallowpay.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.files.Sha256;
import dev.tallowpay.node.KeyFiles;
import dev.tallowpay.node.map.MapText;
import dev.tallowpay.rpc.SlotTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a backup keeps of a cluster's folder: its topology, and the secrets that its clients depend on. The link key is
 * left out, so that a restored cluster and the old one never take each other's nodes or disks for their own.
 *
 * @param secrets in Base64, by their paths in the folder
 * @param slots which shard holds which slots; a backup that is older than the map has none
 */
public record Blueprint(
        String topology,
        int shards,
        long openingCredit,
        Map<String, String> secrets,
        @Nullable String slots) {
    public static Blueprint of(Cluster cluster) throws IOException {
        Folder folder = new Folder(cluster.dir());
        Topology topology = cluster.topology();
        Map<String, String> secrets = new TreeMap<>(TokenKeyFiles.of(cluster).byName());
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
        return new Blueprint(
                TopologyWriter.write(topology),
                topology.shards(),
                topology.openingCredit(),
                secrets,
                MapText.format(cluster.slotTable()));
    }

    public TokenKeyFiles tokenKeys() {
        Map<String, String> keys = new TreeMap<>(secrets);
        keys.keySet().removeIf(name -> !TokenKeyFiles.isOne(name));
        return new TokenKeyFiles(keys);
    }

    public Blueprint with(TokenKeyFiles keys) {
        Map<String, String> changed = new TreeMap<>(secrets);
        changed.keySet().removeIf(TokenKeyFiles::isOne);
        changed.putAll(keys.byName());
        return new Blueprint(topology, shards, openingCredit, changed, slots);
    }

    /** The same for all blueprints that make the same folder, whatever their token keys. */
    String digest() {
        return Sha256.of(with(new TokenKeyFiles(Map.of())).toString().getBytes(UTF_8));
    }

    SlotTable slotTable() {
        return slots == null ? SlotTable.founding(shards) : MapText.parseSlots(slots);
    }

    /** Writes these files, if it has them all. */
    void putBack(Folder folder, Path... files) {
        if (List.of(files).stream().allMatch(file -> secrets.containsKey(name(folder, file)))) {
            for (Path file : files) {
                folder.write(file, Base64.getDecoder().decode(secrets.get(name(folder, file))));
            }
        }
    }

    /**
     * The user's own certificate stays where it is renewed, if this machine has it. Otherwise the topology is given the
     * backup's copy.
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

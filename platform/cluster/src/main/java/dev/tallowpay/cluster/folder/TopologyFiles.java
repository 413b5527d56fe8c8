package dev.tallowpay.cluster.folder;

import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.node.config.KeyFiles;
import dev.tallowpay.rpc.Tier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** The topology that users edit, and the one that is in force on this machine. */
public record TopologyFiles(Folder folder) {
    /** Begins the applied topology, and is followed by the version of the cluster's spec that it is, or was edited from. */
    private static final String HEADING = "# spec ";

    private static final String EDITED = " edited";

    /** It takes effect with {@code apply}, or at the next {@code up} of a stopped cluster. */
    public Path usersFile() {
        return folder.dir().resolve("topology.yaml");
    }

    public Path appliedFile() {
        return folder.dir().resolve("applied-topology");
    }

    boolean exist() {
        return Files.exists(appliedFile()) || Files.exists(usersFile());
    }

    /** A folder of release 0.3.0 or earlier has only the users' file. */
    public Topology inForce() {
        return Files.exists(appliedFile())
                ? Topology.loadRecorded(appliedFile())
                : Topology.load(usersFile().toString());
    }

    public Topology wanted() {
        return isEdited() ? Topology.load(usersFile().toString()) : inForce();
    }

    /** Whether the users' file says something else than is in force. */
    public boolean isEdited() {
        return Files.exists(usersFile()) && !usersFileMeans(inForce());
    }

    /** Whether it was changed while the cluster was stopped, and the control group has yet to hear of that. */
    public boolean awaitsApply() {
        return heading().filter(line -> line.endsWith(EDITED)).isPresent();
    }

    /** Whether a release with a control group wrote it. */
    public boolean hasSpecVersion() {
        return heading().isPresent();
    }

    /** For a topology that is the spec of this version. */
    public void putInForce(Topology topology, long specVersion) {
        write(topology, HEADING + specVersion);
    }

    /** The same, but an edit of the users' file is kept. */
    public void putInForceBesideEdit(Topology topology, long specVersion) {
        if (isEdited()) {
            folder.write(appliedFile(), HEADING + specVersion + "\n" + portableText(topology));
        } else {
            putInForce(topology, specVersion);
        }
    }

    /** Puts in force how the edit has nodes launched, and returns the result. The rest of it stays an edit. */
    public Topology takeSettingsOf(Topology edit) {
        Topology next = withSettingsOf(inForce(), edit);
        if (!next.equals(inForce())) {
            putInForceBesideEdit(next, specVersion());
        }
        return next;
    }

    private static Topology withSettingsOf(Topology shape, Topology settings) {
        Topology next = shape;
        for (Tier tier : Tier.values()) {
            next = next.withSettingsOf(settings, tier);
        }
        return next;
    }

    public void putEditInForce(Topology topology) {
        write(topology, HEADING + specVersion() + EDITED);
    }

    /** Takes up a spec that was applied on any host. An edit of the one before would undo it, and so is set aside. */
    public void follow(ClusterState view) {
        if (view.getSpecVersion() > specVersion()) {
            takeUp(view);
        }
    }

    /** The same, whatever is in force. */
    public void takeUp(ClusterState view) {
        Topology topology = read(view.getSpec().getSettings());
        if (view.getSpec().hasAddsHostsTo()
                && hasSpecVersion()
                && specVersion() >= view.getSpec().getAddsHostsTo()) {
            topology = withSettingsOf(topology, inForce());
        }
        if (isEdited() && !usersFileMeans(topology)) {
            folder.rename(usersFile(), Path.of(usersFile() + ".outdated"));
        }
        putInForce(topology, view.getSpecVersion());
    }

    /** Reads a {@link #portableText}. Call with the folder's lock. */
    public Topology read(String text) {
        Path arrived = folder.dir().resolve(".arrived-topology");
        folder.write(arrived, text);
        Topology topology = Topology.loadRecorded(arrived);
        folder.delete(arrived);
        return topology;
    }

    /** Names the folder's own files from within it, so that the text holds in a folder that is renamed or copied. */
    public String portableText(Topology topology) {
        KeyFiles kept = folder.keptCertificate();
        Path dir = folder.dir();
        return kept.equals(topology.gatewayCertificate())
                ? topology.withGatewayCertificate(
                                new KeyFiles(dir.relativize(kept.certificate()), dir.relativize(kept.key())))
                        .text()
                : topology.text();
    }

    /** Leaves the users' file, with its comments, alone if it means the same. */
    private void write(Topology topology, String heading) {
        String text = portableText(topology);
        if (!usersFileMeans(topology)) {
            folder.write(usersFile(), text);
        }
        folder.write(appliedFile(), heading + "\n" + text);
    }

    private long specVersion() {
        return heading().map(line -> Long.parseLong(line.replaceAll("\\D", ""))).orElse(0L);
    }

    private Optional<String> heading() {
        return folder.text(appliedFile())
                .flatMap(text -> text.lines().findFirst())
                .filter(line -> line.matches(HEADING + "[0-9]{1,18}(" + EDITED + ")?"));
    }

    private boolean usersFileMeans(Topology topology) {
        try {
            return Topology.loadRecorded(usersFile()).equals(topology);
        } catch (InputException missingOrMalformed) {
            return false;
        }
    }
}

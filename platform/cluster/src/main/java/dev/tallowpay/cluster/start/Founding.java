package dev.tallowpay.cluster.start;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.folder.HandOut;
import dev.tallowpay.cluster.folder.Secrets;
import dev.tallowpay.cluster.remote.ControlSession;
import dev.tallowpay.cluster.remote.Copies;
import dev.tallowpay.cluster.remote.Neighbours;
import dev.tallowpay.control.admin.NoAnswerException;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;

/**
 * Gives a folder that has only a plan its cluster's charter. A cluster is founded only if every host answers and none knows of
 * one, and it then draws an identity and a token key of its own.
 */
public record Founding(Cluster cluster) {
    /** For a folder that is all the hosts. The caller holds its lock. */
    public void alone() {
        requireNoPast();
        Copies.requireOwnPorts(cluster);
        try {
            new FoundingPermit(cluster).take().ifPresent(obstacle -> {
                throw new InputException(obstacle);
            });
        } catch (IOException e) {
            // It is no mistake of the input, so a supervisor tries again.
            throw new ClusterException(String.valueOf(e.getMessage()));
        }
        cluster.folder().view().keep(charter());
        cluster.reload();
    }

    /** Returns what is in the way, if anything is. */
    Optional<String> withOtherHosts() {
        if (new Neighbours(cluster).refresh()) {
            return Optional.empty();
        }
        if (hasPast()) {
            return Optional.of(
                    "this cluster has run, and no host that has its view/ answers. If all are lost, restore a backup");
        }
        try (ControlSession session = new ControlSession(cluster)) {
            // An attempt that is given up for want of a host must not spend the permit.
            session.bootstrap(
                    bootstrap -> bootstrap.inspectEveryHost(cluster.view().getHostsList()));
            Optional<String> obstacle = new FoundingPermit(cluster).take();
            if (obstacle.isEmpty()) {
                cluster.learn(session.bootstrap(bootstrap -> bootstrap.found(charter())));
            }
            return obstacle;
        } catch (NoAnswerException e) {
            return Optional.of("a new cluster begins once all its hosts are there, but " + e.getMessage());
        } catch (IOException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /** A drill may begin on data that was made for it. */
    private boolean hasPast() {
        return (cluster.folder().hasRunNodes() && cluster.embedding().isEmpty())
                || Files.exists(cluster.folder().clusterId())
                || new HandOut(cluster.folder()).hasRunOnThisMachine();
    }

    private void requireNoPast() {
        if (hasPast()) {
            throw new InputException(
                    cluster.dir()
                            + " is of a cluster that has run, but lacks its view/, so it must not begin again. Put back any copy of view/ from after its first start, or restore a backup. For a new cluster, use an empty folder");
        }
    }

    /** A token key that is there already is the user's own choice. */
    private ClusterState charter() {
        Folder folder = cluster.folder();
        ClusterState.Builder charter = cluster.view().toBuilder()
                .setIdentity(Identity.newBuilder().setIncarnation(new SecureRandom().nextLong() | 1))
                .setLinkKeys(Keys.ringOf(List.of(Secrets.read(folder, folder.linkSecret()))));
        if (Files.exists(folder.tokenKey())) {
            charter.setTokenKeys(Keys.ringOf(List.of(Secrets.wrap(folder, Secrets.read(folder, folder.tokenKey())))));
        }
        return charter.build();
    }
}

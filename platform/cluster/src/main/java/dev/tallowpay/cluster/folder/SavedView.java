package dev.tallowpay.cluster.folder;

import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.control.io.CheckedFile;
import dev.tallowpay.control.io.SavedFile;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.state.Views;
import dev.tallowpay.control.wire.ClusterState;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;

/** The newest view of its cluster that a folder's commands and agent have had, and the plan from before there was one. */
public record SavedView(Folder folder) {
    private static final String CURRENT = "current";
    private static final String PLAN = "plan";

    /** It also has the caches of the agent and the nodes. */
    public Path dir() {
        return folder.dir().resolve("view");
    }

    private SavedFile file() {
        return new CheckedFile(dir(), CURRENT);
    }

    /** Empty until the cluster has been given a charter. If the file is lost or damaged, the caches stand in for it. */
    public Optional<ClusterState> read() {
        return read(file()).or(this::newestOfAll);
    }

    /** The first layout. It says which nodes the cluster began with. */
    public Optional<ClusterState> plan() {
        return read(new CheckedFile(dir(), PLAN));
    }

    public Optional<ClusterState> orPlan() {
        return read().or(this::plan);
    }

    /** A node may have heard more than the agent did. */
    public Optional<ClusterState> newestOfAll() {
        return folder.list(dir(), "*").stream()
                .flatMap(file -> read(new CheckedFile(dir(), String.valueOf(file.getFileName()))).stream())
                .filter(ClusterState::hasIdentity)
                .max(Comparator.comparingLong(ClusterState::getVersion));
    }

    public void putPlan(ClusterState layout) {
        write(PLAN, Keys.without(layout).toBuilder().clearIdentity().build());
    }

    /** Keeps the view if it is later than the folder's, and brings the files that are made from it up to date. */
    public void keep(ClusterState offered) {
        folder.whileLocked(() -> {
            Optional<ClusterState> before = read();
            ClusterState view =
                    before.filter(known -> !supersedes(offered, known)).orElse(offered);
            before.ifPresent(known -> followRenaming(known, view));
            if (before.filter(known -> Views.succeeds(view, known)).isPresent()) {
                // The file's key would pass for the operator's if the recovered cluster has never had it.
                Secrets.put(
                        folder,
                        folder.linkSecret(),
                        Keys.current(view.getLinkKeys()).getSecret().toByteArray());
            }
            if (!read(file()).equals(Optional.of(view))) {
                write(CURRENT, view);
            }
            if (view.getFounded()) {
                new HandOut(folder).noteFounding();
            }
            Secrets.follow(folder, view);
            folder.topologies().follow(view);
        });
    }

    /** For a folder from which nothing has run, whatever charter an interrupted restore has left there. */
    public void startOver(ClusterState charter) {
        write(CURRENT, charter);
        keep(charter);
    }

    public static boolean supersedes(ClusterState offered, ClusterState known) {
        return offered.hasIdentity()
                && (!known.hasIdentity() || Views.isNewer(offered, known) || Views.succeeds(offered, known));
    }

    private void followRenaming(ClusterState before, ClusterState after) {
        for (var old : before.getHostsList()) {
            if (folder.host().equals(Optional.of(old.getName()))) {
                after.getHostsList().stream()
                        .filter(host -> host.getAddress().equals(old.getAddress()) && host.getPort() == old.getPort())
                        .forEach(host -> folder.setHost(host.getName()));
            }
        }
    }

    private void write(String name, ClusterState state) {
        try {
            new CheckedFile(dir(), name).write(state.toByteArray());
            Privacy.close(dir().resolve(name));
        } catch (IOException e) {
            throw new ClusterException("cannot write to " + dir(), e);
        }
    }

    private static Optional<ClusterState> read(SavedFile file) {
        try {
            Optional<byte[]> bytes = file.read();
            return bytes.isPresent() ? Optional.of(ClusterState.parseFrom(bytes.get())) : Optional.empty();
        } catch (AccessDeniedException e) {
            throw new ClusterException("cannot read the cluster's view", e);
        } catch (IOException damaged) {
            return Optional.empty();
        }
    }
}

package dev.tallowpay.node.control;

import dev.tallowpay.control.io.CheckedFile;
import dev.tallowpay.control.io.SavedFile;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.state.Views;
import dev.tallowpay.control.wire.ClusterState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * A replica's view, without its secrets, beside its data. It goes back only if that data does. So it shows the store's groups and
 * the settings to a control group whose disks have gone back without them. See journal/kept-views.md.
 */
public final class KeptView {
    private static final System.Logger LOG = System.getLogger(KeptView.class.getName());

    private final SavedFile file;
    private final Stamps stamps;

    /** Of its own, since a replica's disk may hang. */
    private final Executor disk = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("kept-view").daemon().factory());

    private long version;

    /** Of the spec with which this process last left a stamp. Only the disk's thread uses it. */
    private long stampedSpec = -1;

    /** @param node the replica's number in the view */
    public KeptView(Path dataDir, ViewFolder views, int node) {
        Path own = dataDir.resolve("view");
        file = new CheckedFile(own, "newest");
        stamps = new Stamps(new CheckedFile(own, "stamps"), views.stamps(node));
    }

    /** If it is later than the folder's view, and not of a history that the folder has left. It has no secrets. */
    public Optional<ClusterState> ifLaterThan(ClusterState other) {
        return read().filter(kept ->
                kept.getIdentity().getCluster() == other.getIdentity().getCluster()
                        && kept.getVersion() > other.getVersion()
                        && stamps.diskFollowsFolder());
    }

    /** Saves it in the background, unless it has been offered before. Use from one thread. */
    void keep(ClusterState view) {
        if (view.getVersion() != version) {
            version = view.getVersion();
            disk.execute(() -> write(view));
        }
    }

    /** The stamp comes second, so that it never vouches for the view of another history. */
    void write(ClusterState view) {
        if (ifLaterThan(view)
                .filter(kept -> Views.knowsMoreOfGroups(kept, view))
                .isPresent()) {
            return;
        }
        try {
            file.write(Keys.withoutSecrets(view).toByteArray());
            if (stampedSpec != view.getSpecVersion()) {
                stamps.add();
                stampedSpec = view.getSpecVersion();
            }
        } catch (IOException e) {
            LOG.log(
                    System.Logger.Level.WARNING,
                    "cannot save the cluster''s view beside the data: {0}",
                    e.getMessage());
        }
    }

    private Optional<ClusterState> read() {
        try {
            Optional<byte[]> bytes = file.read();
            return bytes.isPresent() ? Optional.of(ClusterState.parseFrom(bytes.get())) : Optional.empty();
        } catch (IOException everyReplicaHasOne) {
            return Optional.empty();
        }
    }
}

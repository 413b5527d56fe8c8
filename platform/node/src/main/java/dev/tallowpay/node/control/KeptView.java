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
 * A replica's view, without its secrets, beside its data. It goes back only if that data does. So it shows the store's groups
 * to a control group whose disks have gone back without them. See journal/bugs/ops-control-disk-back-across-growth.md.
 */
public final class KeptView {
    private static final System.Logger LOG = System.getLogger(KeptView.class.getName());

    private final SavedFile file;

    /** Of its own, since a replica's disk may hang. */
    private final Executor disk = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("kept-view").daemon().factory());

    private long version;

    public KeptView(Path dataDir) {
        file = new CheckedFile(dataDir.resolve("view"), "newest");
    }

    /** With the secrets of the other, if it is later, knows of groups that the other has missed, and has the same keys. */
    public Optional<ClusterState> ifAheadOf(ClusterState other) {
        return read().filter(kept -> isAhead(kept, other)).flatMap(kept -> Keys.withSecretsOf(other, kept));
    }

    /** Saves it in the background, unless it has been offered before. Use from one thread. */
    void keep(ClusterState view) {
        if (view.getVersion() != version) {
            version = view.getVersion();
            disk.execute(() -> write(view));
        }
    }

    private void write(ClusterState view) {
        try {
            if (read().filter(kept -> isAhead(kept, view)).isEmpty()) {
                file.write(Keys.withoutSecrets(view).toByteArray());
            }
        } catch (IOException e) {
            LOG.log(
                    System.Logger.Level.WARNING,
                    "cannot save the cluster''s view beside the data: {0}",
                    e.getMessage());
        }
    }

    private static boolean isAhead(ClusterState kept, ClusterState other) {
        return Views.isNewer(kept, other) && Views.knowsMoreOfGroups(kept, other);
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

package dev.tallowpay.store.backup;

import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.control.wire.ClusterState;
import java.io.IOException;
import java.util.Optional;

/** The last that an archive has heard of a cluster's shape and settings. */
public final class ArchivedView {
    private ArchivedView() {}

    /** That of the first group, which is never removed. It has no keys. */
    public static Optional<ClusterState> last(ObjectStore store, long cluster) throws IOException {
        ArchivedLog log = new ArchivedLog(new GroupObjects(store, cluster, 0));
        Optional<ArchivedLog.Reach> end = log.reach(Long.MAX_VALUE);
        return end.isEmpty()
                ? Optional.empty()
                : Optional.of(log.viewOf(end.get().chunk()));
    }
}

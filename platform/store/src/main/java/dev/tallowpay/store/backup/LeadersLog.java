package dev.tallowpay.store.backup;

import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Tells a follower that its archive is the leader's, and no folder of its own host: the group's log grows there. */
final class LeadersLog {
    private record Look(GroupObjects objects, Optional<ChunkName> last) {}

    private volatile @Nullable Look first;

    /** Since the first call for this place. */
    boolean hasGrownIn(GroupObjects objects) throws IOException {
        Optional<ChunkName> last = new ArchivedLog(objects, OptionalLong.empty()).last();
        Look before = first;
        if (before == null || !before.objects().equals(objects)) {
            first = new Look(objects, last);
            return false;
        }
        return last.isPresent() && !last.equals(before.last());
    }

    /** What this replica ships itself shows nothing. */
    void forget() {
        first = null;
    }
}

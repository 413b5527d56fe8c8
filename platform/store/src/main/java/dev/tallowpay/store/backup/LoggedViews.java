package dev.tallowpay.store.backup;

import com.google.protobuf.ByteString;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.raft.fence.Fence;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.raft.wire.Entry;
import java.util.Optional;

/**
 * How a log says under which view its entries were proposed: a view holds from the entry that has it to the next such entry, or the
 * end of the term. See journal/logged-views.md.
 */
public final class LoggedViews {
    /** From this entry on, none holds. */
    public static final ByteString NONE = ByteString.EMPTY;

    private LoggedViews() {}

    /** As the log and the archive have it, without keys. */
    public static ByteString bytesOf(ClusterState view) {
        return Keys.without(view).toBuilder().clearMarks().build().toByteString();
    }

    /** The view that holds from this entry on, unless that of the entry before goes on. */
    static Optional<ByteString> changeAt(Entry entry, long termBefore) {
        Batch batch = Fence.open(entry.getPayload());
        return batch.hasView() || entry.getTerm() != termBefore ? Optional.of(batch.getView()) : Optional.empty();
    }
}

package dev.tallowpay.store.backup;

import dev.tallowpay.control.wire.ClusterState;
import java.time.Instant;
import java.util.SortedMap;

/**
 * A time that a cluster can be restored to, its view of that time, and the way to each group's state, by its number.
 *
 * @param behind the groups that come back as of an earlier time, since their logs end there
 * @param needsRemovedGroups those may lack slots that only the log of a removed group has
 */
public record ArchivedCut(
        Instant time,
        ClusterState view,
        SortedMap<Integer, GroupRestore> groups,
        SortedMap<Integer, Instant> behind,
        boolean needsRemovedGroups) {}

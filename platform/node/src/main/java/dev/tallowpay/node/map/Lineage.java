package dev.tallowpay.node.map;

import java.util.List;

/**
 * A map's place in its history. Versions that a majority of the hosts agreed on follow one another. One that a minority
 * decided, on an operator's word that the others were gone, may have a rival, so all its descendants remember it.
 *
 * @param breaks the stamps of those versions, oldest first
 */
public record Lineage(int version, List<Long> breaks) {
    /** Whether this is a later version of the same history. */
    public boolean follows(Lineage earlier) {
        int shared = earlier.breaks.size();
        return version > earlier.version
                && breaks.size() >= shared
                && breaks.subList(0, shared).equals(earlier.breaks)
                && (breaks.size() == shared || ClusterMap.versionOf(breaks.get(shared)) > earlier.version);
    }

    /** Whether one side went on without the other, which went on too. */
    public boolean isSplitFrom(Lineage other) {
        return !breaks.equals(other.breaks) && !follows(other) && !other.follows(this);
    }
}

package dev.tallowpay.node.map;

import java.util.List;
import java.util.stream.Stream;

/**
 * A map's place in its history. Versions that a majority of the hosts agreed on follow one another. Two other kinds may
 * have rivals, and so leave a trace: edits of a stopped folder, and versions that a minority decided on an operator's
 * word that the others were gone.
 *
 * @param agreed the last version up to this one that was no edit
 * @param breaks the stamps of the versions that a minority decided, oldest first
 */
public record Lineage(int version, int agreed, List<Long> breaks) {
    /** Whether this is a later version, and lacks nothing that was decided before the other. */
    public boolean follows(Lineage earlier) {
        return version > earlier.version && includes(earlier);
    }

    /** Whether one side went on without the other, which went on too. */
    public boolean isSplitFrom(Lineage other) {
        return !includes(other) && !other.includes(this);
    }

    /** Whether it has every decision that the other has. */
    public boolean includes(Lineage other) {
        int shared = other.breaks.size();
        return agreed >= other.agreed
                && breaks.size() >= shared
                && breaks.subList(0, shared).equals(other.breaks)
                && (breaks.size() == shared || ClusterMap.versionOf(breaks.get(shared)) > other.agreed);
    }

    Lineage next() {
        return new Lineage(version + 1, agreed, breaks);
    }

    Lineage asAgreed() {
        return new Lineage(version, version, breaks);
    }

    Lineage withBreak(long stamp) {
        return !breaks.isEmpty() && ClusterMap.versionOf(breaks.getLast()) == version
                ? this
                : new Lineage(
                        version,
                        agreed,
                        Stream.concat(breaks.stream(), Stream.of(stamp)).toList());
    }
}

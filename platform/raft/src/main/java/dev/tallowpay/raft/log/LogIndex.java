package dev.tallowpay.raft.log;

import dev.tallowpay.raft.Ballot;
import dev.tallowpay.raft.Position;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;

/** What the records of a log add up to. Recovery and live changes both build it, by the same calls. */
final class LogIndex {
    private final Deque<Segment> segments = new ArrayDeque<>();
    /** The term of each run of entries, by the run's first index. */
    private final TreeMap<Long, Long> terms = new TreeMap<>();

    private final TreeSet<Long> changes = new TreeSet<>();

    private Ballot ballot = Ballot.FIRST;
    private Position base = Position.ORIGIN;
    private Position last = Position.ORIGIN;

    LogIndex() {
        terms.put(0L, 0L);
    }

    /** Oldest first. */
    Deque<Segment> segments() {
        return segments;
    }

    Ballot ballot() {
        return ballot;
    }

    void save(Ballot saved) {
        ballot = saved;
    }

    Position base() {
        return base;
    }

    Position last() {
        return last;
    }

    long termAt(long index) {
        if (index < base.index() || index > last.index()) {
            throw new IndexOutOfBoundsException(index + " is not from " + base + " to " + last);
        }
        return index == last.index() ? last.term() : terms.floorEntry(index).getValue();
    }

    List<Long> changes() {
        return List.copyOf(changes);
    }

    Segment holding(long index) {
        return segments.stream()
                .filter(segment -> segment.holds(index))
                .findAny()
                .orElseThrow();
    }

    /** Adds the next entry, which lies at the offset in the newest segment. */
    void append(long term, int offset, boolean changesMembership) {
        long index = last.index() + 1;
        if (changesMembership) {
            changes.add(index);
        }
        if (term != last.term()) {
            terms.put(index, term);
        }
        segments.getLast().add(index, offset);
        last = new Position(index, term);
    }

    void endAt(Position position) {
        long index = position.index();
        boolean contained = index >= base.index() && index <= last.index() && termAt(index) == position.term();
        if (contained) {
            terms.tailMap(index, false).clear();
        } else {
            terms.clear();
            terms.put(index, position.term());
            base = position;
        }
        segments.forEach(segment -> segment.forgetAfter(contained ? index : 0));
        changes.tailSet(contained ? index : 0, false).clear();
        last = position;
    }

    Segment dropOldest() {
        Segment oldest = segments.removeFirst();
        if (oldest.count() > 0) {
            base = new Position(oldest.lastIndex(), termAt(oldest.lastIndex()));
            terms.put(base.index(), base.term());
            terms.headMap(base.index()).clear();
            changes.headSet(base.index(), true).clear();
        }
        return oldest;
    }
}

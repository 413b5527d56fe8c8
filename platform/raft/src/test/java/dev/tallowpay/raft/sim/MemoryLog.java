package dev.tallowpay.raft.sim;

import dev.tallowpay.raft.Ballot;
import dev.tallowpay.raft.Membership;
import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.Storage;
import dev.tallowpay.raft.wire.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** The plainest reading of {@link Storage}: the simulated disk is built on it, and the real one is held to it. */
public class MemoryLog implements Storage {
    private final List<Entry> entries = new ArrayList<>();
    private Ballot ballot = Ballot.FIRST;
    private Position base = Position.ORIGIN;

    public MemoryLog() {}

    public MemoryLog(MemoryLog original) {
        entries.addAll(original.entries);
        ballot = original.ballot;
        base = original.base;
    }

    @Override
    public Ballot ballot() {
        return ballot;
    }

    @Override
    public void save(Ballot saved) {
        ballot = saved;
    }

    @Override
    public Position base() {
        return base;
    }

    @Override
    public Position last() {
        return entries.isEmpty()
                ? base
                : new Position(base.index() + entries.size(), entries.getLast().getTerm());
    }

    @Override
    public long termAt(long index) {
        return index == base.index() ? base.term() : get(index).getTerm();
    }

    private Entry get(long index) {
        return entries.get((int) (index - base.index() - 1));
    }

    @Override
    public List<Entry> read(long from, long to, int maxBytes) {
        List<Entry> result = new ArrayList<>();
        int bytes = 0;
        for (long index = from; index <= to && bytes < maxBytes; index++) {
            result.add(get(index));
            bytes += get(index).getPayload().size();
        }
        return result;
    }

    @Override
    public List<Long> changes() {
        return LongStream.rangeClosed(base.index() + 1, last().index())
                .filter(index -> Membership.isChange(get(index).getPayload()))
                .boxed()
                .toList();
    }

    @Override
    public void append(Entry entry) {
        entries.add(entry);
    }

    @Override
    public void endAt(Position position) {
        if (!contains(position)) {
            base = position;
        }
        entries.subList((int) (position.index() - base.index()), entries.size()).clear();
    }

    /** Drops the entries up to the position, if the log contains it. */
    public void compact(Position through) {
        if (contains(through)) {
            entries.subList(0, (int) (through.index() - base.index())).clear();
            base = through;
        }
    }

    @Override
    public void sync(Runnable done) {
        done.run();
    }
}

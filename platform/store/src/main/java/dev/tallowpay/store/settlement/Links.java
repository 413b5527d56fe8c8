package dev.tallowpay.store.settlement;

import dev.tallowpay.store.api.Recollection;
import dev.tallowpay.store.api.v4.LinkRecord;
import dev.tallowpay.store.moves.Holdings;
import dev.tallowpay.store.table.Records;
import dev.tallowpay.store.table.StorageKeys;
import dev.tallowpay.store.table.Table;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** This shard's {@link Link} to every shard, and what they add up to. */
public final class Links {
    private final Holdings shard;
    private final PerShard<Link> links;
    private long term;
    private boolean lostHistory;

    public Links(Holdings shard, Table table, long appliedTerm) {
        this.shard = shard;
        links = new PerShard<>(
                other -> new Link(table, other, Records.parse(LinkRecord.parser(), table, StorageKeys.link(other))));
        term = appliedTerm;
        lostHistory = all().anyMatch(Link::lostHistory);
    }

    public Link with(int other) {
        return links.of(other);
    }

    public long term() {
        return term;
    }

    public void beginEntry(long entryTerm) {
        term = entryTerm;
    }

    /** Such a shard settles no key: the key may have had a result in what is lost. */
    public boolean lostHistory() {
        return lostHistory;
    }

    public void compare(int other, Recollection recollection) {
        with(other).compare(recollection, term);
        lostHistory |= with(other).lostHistory();
    }

    public boolean needsComparing(int other) {
        return other != shard.number() && with(other).needsComparing(term);
    }

    public void acceptLoss() {
        all().forEach(Link::acceptLoss);
        lostHistory = false;
    }

    public Map<Integer, Long> resumedAfter() {
        return others().boxed()
                .collect(Collectors.toMap(other -> other, other -> with(other).resumedAfter()));
    }

    public Agreement agreement() {
        return new Agreement(
                shard.shards(),
                others().mapToLong(other -> with(other).comparedTerm()).min().orElse(term),
                IntStream.range(0, shard.shards())
                        .mapToObj(other -> other == shard.number() || shard.isDetachedFrom(other)
                                ? term
                                : with(other).comparedTerm())
                        .toList(),
                // A loss outlasts the group that told of it.
                IntStream.range(0, shard.shards())
                        .filter(other -> with(other).lostHistory())
                        .boxed()
                        .toList(),
                others().filter(other -> with(other).otherLostHistory()).boxed().toList());
    }

    public void save() {
        all().forEach(Link::save);
    }

    private IntStream others() {
        return shard.others();
    }

    private Stream<Link> all() {
        return IntStream.range(0, shard.shards()).mapToObj(this::with);
    }
}

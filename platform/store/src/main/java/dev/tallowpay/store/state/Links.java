package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Recollection;
import dev.tallowpay.store.state.records.LinkRecord;
import dev.tallowpay.store.state.records.ShardRecord;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** This shard's {@link Link} to every shard, and what they add up to. */
final class Links {
    private final Holdings shard;
    private final PerShard<Link> links;
    private long term;
    private boolean lostHistory;

    Links(Holdings shard, Table table, PerShard<Feed> outgoing, ShardRecord stored) {
        this.shard = shard;
        links = new PerShard<>(other -> {
            byte[] record = table.get(StorageKeys.link(other));
            long delivered = other < stored.getDeliveredThroughCount() ? stored.getDeliveredThrough(other) : 0;
            return new Link(
                    table,
                    other,
                    record == null
                            ? Link.firstRecord(outgoing.of(other), delivered)
                            : Records.parse(LinkRecord.parser(), record));
        });
        term = stored.getAppliedTerm();
        lostHistory = all().anyMatch(Link::lostHistory);
    }

    Link with(int other) {
        return links.of(other);
    }

    long term() {
        return term;
    }

    void beginEntry(long entryTerm) {
        term = entryTerm;
    }

    /** Such a shard settles no key: the key may have had a result in what is lost. */
    boolean lostHistory() {
        return lostHistory;
    }

    void compare(int other, Recollection recollection) {
        with(other).compare(recollection, term);
        lostHistory |= with(other).lostHistory();
    }

    boolean needsComparing(int other) {
        return other != shard.number() && with(other).needsComparing(term);
    }

    void acceptLoss() {
        all().forEach(Link::acceptLoss);
        lostHistory = false;
    }

    Agreement agreement() {
        return new Agreement(
                shard.shards(),
                others().mapToLong(other -> with(other).comparedTerm()).min().orElse(term),
                others().filter(other -> with(other).lostHistory()).boxed().toList(),
                others().filter(other -> with(other).otherLostHistory()).boxed().toList());
    }

    void save() {
        all().forEach(Link::save);
    }

    private IntStream others() {
        return IntStream.range(0, shard.shards()).filter(other -> other != shard.number());
    }

    private Stream<Link> all() {
        return IntStream.range(0, shard.shards()).mapToObj(this::with);
    }
}

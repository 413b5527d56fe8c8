package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Recollection;
import dev.tallowpay.store.state.records.LinkRecord;
import dev.tallowpay.store.state.records.ShardRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** This shard's {@link Link} to every shard, and what they add up to. */
final class Links {
    private final ShardId shard;
    private final List<Link> links = new ArrayList<>();
    private long term;
    private boolean lostHistory;

    Links(ShardId shard, Table table, List<Feed> outgoing, ShardRecord stored) {
        this.shard = shard;
        for (int other = 0; other < shard.shards(); other++) {
            byte[] record = table.get(StorageKeys.link(other));
            long delivered = other < stored.getDeliveredThroughCount() ? stored.getDeliveredThrough(other) : 0;
            links.add(new Link(
                    table,
                    other,
                    record == null
                            ? Link.firstRecord(outgoing.get(other), delivered)
                            : Records.parse(LinkRecord.parser(), record)));
        }
        term = stored.getAppliedTerm();
        lostHistory = links.stream().anyMatch(Link::lostHistory);
    }

    Link with(int other) {
        return links.get(other);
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
        links.forEach(Link::acceptLoss);
        lostHistory = false;
    }

    Agreement agreement() {
        return new Agreement(
                others().mapToLong(other -> with(other).comparedTerm()).min().orElse(term),
                others().filter(other -> with(other).lostHistory()).boxed().toList(),
                others().filter(other -> with(other).otherLostHistory()).boxed().toList());
    }

    void save() {
        links.forEach(Link::save);
    }

    private IntStream others() {
        return IntStream.range(0, links.size()).filter(other -> other != shard.number());
    }
}

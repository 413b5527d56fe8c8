package dev.tallowpay.store.settlement;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Backlog;
import dev.tallowpay.store.api.Mark;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Pull;
import dev.tallowpay.store.api.Pulled;
import dev.tallowpay.store.api.Receipt;
import dev.tallowpay.store.api.Receipts;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.moves.Holdings;
import dev.tallowpay.store.requests.FlatNotice;
import dev.tallowpay.store.requests.InvalidRequest;
import dev.tallowpay.store.requests.Movement;
import dev.tallowpay.store.requests.Owner;
import dev.tallowpay.store.requests.Scratch;
import dev.tallowpay.store.requests.Step;
import dev.tallowpay.store.table.Feed;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The sending half of settlement: one ordered stream for each destination shard. */
public final class Outbox {
    /**
     * A stream has one parcel under way, for three trips through the store's queues. So a parcel must hold all that is sent
     * meanwhile, when those are longest. The streams divide these pages, which also bounds what a destination gets at once.
     */
    private static final int PULL_PAGES = 24;

    /** A pull takes no further stream once it holds this much. */
    private static final int PULL_BYTES = PULL_PAGES / 2 * StoreLimits.PAGE_BYTES;

    /** Puts a relay behind all that have no such trouble. */
    private static final long FAILING_RANKS = 1L << Integer.SIZE;

    private final Holdings shard;
    private final Links links;
    private final Probes probes;
    private final Step step;
    private final Scratch writer = new Scratch();
    private final PerShard<OutboxStream> streams;

    /** Where the next pull starts, so that a long backlog to one shard cannot starve the others. */
    private int turn;

    private final RelayLine relays = new RelayLine();

    /** The first relay may be unable to reach one destination. */
    private final PerShard<RelayLine> relaysTo = new PerShard<>(_ -> new RelayLine());

    public Outbox(Holdings shard, PerShard<Feed> feeds, Links links, Probes probes, Step step) {
        this.step = step;
        this.probes = probes;
        this.shard = shard;
        this.links = links;
        this.streams = new PerShard<>(destination -> new OutboxStream(feeds.of(destination)));
    }

    public boolean isFull(int destination) {
        return streams.of(destination).backlog() >= StoreLimits.BACKLOG_SENDS;
    }

    /** Why no payment can go to a shard now; null if it can. */
    public Rejection.@Nullable Reason obstacleTo(int destination) {
        // Its data may yet be replaced by a better copy, and the notice with it.
        if (links.lostHistory() || links.with(destination).otherLostHistory()) {
            return Rejection.Reason.HISTORY_LOST;
        }
        return isFull(destination) ? Rejection.Reason.BACKLOGGED : null;
    }

    public void add(int destination, FlatNotice notice) {
        OutboxStream stream = streams.of(destination);
        stream.add(notice.write(writer, noteSend(destination, stream), step));
    }

    /** The merchant's side of a {@linkplain Movement#isSimpleSale simple sale}. */
    public void add(int destination, Movement sale, Owner shopper) {
        OutboxStream stream = streams.of(destination);
        stream.add(FlatNotice.write(sale, shopper, writer, noteSend(destination, stream), step));
    }

    /** Returns its epoch. */
    private long noteSend(int destination, OutboxStream stream) {
        probes.sent(destination);
        return links.with(destination).send(stream.lastSequence() + 1, step.epoch(), links.term());
    }

    void passOn(int destination, FlatNotice notice) {
        add(destination, notice);
        if (notice.entry() != null) {
            links.with(destination).notePassedOn(notice.entry().timeMs());
        }
    }

    public void probe(int destination) {
        InvalidRequest.unless(
                !shard.isClosed() && shard.others().anyMatch(other -> other == destination),
                "there is no such group to probe");
        if (!isFull(destination)) {
            add(destination, FlatNotice.PROBE);
        }
    }

    /** Takes all sends to a shard as delivered, without its receipt. */
    public void forget(int destination) {
        OutboxStream stream = streams.of(destination);
        stream.acknowledge(stream.lastSequence());
        Link link = links.with(destination);
        link.acknowledge(link.sent().last());
    }

    /** Removes the oldest sends to a shard that has had none of them, and returns them. */
    public List<FlatNotice> takeBack(int destination) {
        OutboxStream stream = streams.of(destination);
        List<ByteString> sends = stream.oldest(PULL_PAGES);
        stream.acknowledge(stream.acknowledgedThrough() + sends.size());
        if (stream.backlog() == 0) {
            forget(destination);
        }
        return sends.stream().map(send -> FlatNotice.parse(send.toByteArray())).toList();
    }

    public boolean isEmptyTo(int destination) {
        return streams.of(destination).backlog() == 0;
    }

    public boolean isEmpty() {
        return IntStream.range(0, shard.shards()).allMatch(this::isEmptyTo);
    }

    /** Every entry before this time that has left here is acknowledged. */
    public long sentBeforeMs() {
        return IntStream.range(0, shard.shards())
                .mapToLong(other -> Math.min(
                        streams.of(other).oldestTimeMs(), links.with(other).earliestPassedOnMs()))
                .reduce(step.timeMs(), Math::min);
    }

    /** If a backlog is on the disk, it throws {@link NotInMemory} and takes no lease. */
    public Pulled pull(Pull pull, long nowMillis) {
        try {
            Pulled pulled = gather(pull, nowMillis);
            for (Parcel parcel : pulled.getParcelsList()) {
                // A backup's lease would stop the first relay, whenever that is merely slow.
                if (pulled.getFirstForList().contains(parcel.getDestination())) {
                    streams.of(parcel.getDestination())
                            .lease(parcel.getSendsCount(), nowMillis, Integer.toUnsignedLong(pull.getLeaseMillis()));
                }
            }
            return pulled;
        } catch (NotInMemory e) {
            Stream<Fetch> backlogs = IntStream.range(0, shard.shards())
                    .filter(other -> !isEmptyTo(other))
                    .mapToObj(other -> streams.of(other).fetch(mostPages()));
            throw new NotInMemory(Stream.concat(e.fetches().stream(), backlogs).toList());
        }
    }

    private int mostPages() {
        return Math.ceilDiv(PULL_PAGES, Math.max(1, shard.otherCount()));
    }

    private Pulled gather(Pull pull, long nowMillis) {
        Pulled.Builder pulled = Pulled.newBuilder().setOutranked(!relays.isFirst(pull.getRank(), nowMillis));

        int bytes = 0;
        for (int i = 0; i < shard.shards() && bytes < PULL_BYTES; i++) {
            int destination = turn;
            turn = (turn + 1) % shard.shards();
            OutboxStream stream = streams.of(destination);
            boolean failing = pull.getFailingDestinationsList().contains(destination);
            boolean first = relaysTo.of(destination).isFirst(pull.getRank() + (failing ? FAILING_RANKS : 0), nowMillis);
            // A backup that took fresh sends would only split the first relay's parcels.
            long leastAgeMillis = first ? 0 : Integer.toUnsignedLong(pull.getLeaseMillis());
            int pages = first ? mostPages() : 1;
            if (stream.isLeased(nowMillis) || pull.getSkipDestinationsList().contains(destination)) {
                continue;
            }
            if (stream.backlog() > 0
                    && stream.oldestAgeMillis(nowMillis) >= leastAgeMillis
                    && !links.with(destination).otherLostHistory()) {
                List<ByteString> sends = stream.oldest(
                        pull.getPaced() ? Math.clamp(pull.getPagesOrDefault(destination, 1), 1, pages) : pages);
                if (first) {
                    pulled.addFirstFor(destination);
                }
                Parcel parcel = parcelFor(destination).addAllSends(sends).build();
                bytes += parcel.getSerializedSize();
                pulled.addParcels(parcel);
            } else if (isConcernedWith(destination) && (failing || (first && links.needsComparing(destination)))) {
                pulled.addComparisons(parcelFor(destination));
            }
        }
        if (!pulled.getOutranked() && !shard.isClosed() && !links.lostHistory()) {
            probes.toOneOf(idleDestinations(), other -> streams.of(other).oldestAgeMillis(nowMillis))
                    .ifPresent(pulled::setProbe);
        }
        return pulled.addAllBacklogs(backlogs(nowMillis)).build();
    }

    /** False for good once it has detached from that shard, and has nothing more for it. */
    public boolean isConcernedWith(int other) {
        return !shard.isDetachedFrom(other) || !isEmptyTo(other);
    }

    /** From the next shard on. One that is down soon has a send waiting, and is passed over. */
    private IntStream idleDestinations() {
        return IntStream.range(1, shard.shards())
                .map(step -> (shard.number() + step) % shard.shards())
                .filter(other ->
                        streams.of(other).backlog() == 0 && !links.with(other).otherLostHistory());
    }

    private Parcel.Builder parcelFor(int destination) {
        return Parcel.newBuilder()
                .setSource(shard.number())
                .setDestination(destination)
                .setFirstSequence(streams.of(destination).acknowledgedThrough() + 1)
                .setRecollection(links.with(destination).recollection())
                .setAsksPlacement(!links.with(destination).hadReceiptIn(links.term()));
    }

    public void acknowledge(Receipts receipts) {
        List<Placement> placements = new ArrayList<>();
        List<Integer> inDoubt = new ArrayList<>();
        for (Receipt receipt : receipts.getReceiptsList()) {
            boolean wasSent = receipt.getSource() == shard.number()
                    && Integer.compareUnsigned(receipt.getDestination(), shard.shards()) < 0
                    && Long.compareUnsigned(
                                    receipt.getThroughSequence(),
                                    streams.of(receipt.getDestination()).lastSequence())
                            <= 0
                    && links.with(receipt.getDestination()).sent().has(markOf(receipt));
            InvalidRequest.unless(wasSent, "a receipt is for sends that this shard never made");
            if (leavesSlotsInDoubt(receipt)) {
                inDoubt.add(receipt.getDestination());
            }
            if (!receipt.getRecollection().getPlacement().isEmpty()) {
                placements.add(Holdings.placementIn(receipt.getRecollection().getPlacement()));
            }
        }
        placements.forEach(shard::learn);
        for (Receipt receipt : receipts.getReceiptsList()) {
            streams.of(receipt.getDestination()).acknowledge(receipt.getThroughSequence());
            links.with(receipt.getDestination()).acknowledge(markOf(receipt));
            if (!inDoubt.contains(receipt.getDestination())) {
                links.with(receipt.getDestination()).heardOfSlots(links.term());
            }
            if (receipt.hasRecollection()) {
                links.compare(receipt.getDestination(), receipt.getRecollection());
            }
        }
    }

    /** Whether both may have forgotten a move, which the destination's newest data would bring back. */
    private boolean leavesSlotsInDoubt(Receipt receipt) {
        if (receipt.getMapped().isEmpty()) {
            return false;
        }
        Placement mapped = Holdings.placementIn(receipt.getMapped());
        return mapped.slotsOf(receipt.getDestination()).within(shard.held()).stream()
                .anyMatch(slot -> mapped.isAheadOf(shard.placement(), slot));
    }

    private static Mark markOf(Receipt receipt) {
        return Mark.newBuilder()
                .setEpoch(receipt.getEpoch())
                .setSequence(receipt.getThroughSequence())
                .build();
    }

    /** Of the streams that are not empty. */
    public List<Backlog> backlogs(long nowMillis) {
        List<Backlog> backlogs = new ArrayList<>();
        for (int destination = 0; destination < shard.shards(); destination++) {
            OutboxStream stream = streams.of(destination);
            if (stream.backlog() > 0) {
                backlogs.add(Backlog.newBuilder()
                        .setDestination(destination)
                        .setSends(stream.backlog())
                        .setOldestAgeMillis(stream.oldestAgeMillis(nowMillis))
                        .build());
            }
        }
        return backlogs;
    }
}

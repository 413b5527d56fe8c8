package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.store.api.Backlog;
import dev.tallowpay.store.api.Mark;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Pull;
import dev.tallowpay.store.api.Pulled;
import dev.tallowpay.store.api.Receipt;
import dev.tallowpay.store.api.Receipts;
import dev.tallowpay.store.api.Send;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.StoreLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The sending half of settlement: one ordered stream for each destination shard. */
final class Outbox {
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
    private final Testimony testimony;
    private final FieldWriter writer = new FieldWriter();
    private final PerShard<OutboxStream> streams;

    /** Where the next pull starts, so that a long backlog to one shard cannot starve the others. */
    private int turn;

    private final RelayLine relays = new RelayLine();

    /** The first relay may be unable to reach one destination. */
    private final PerShard<RelayLine> relaysTo = new PerShard<>(_ -> new RelayLine());

    Outbox(Holdings shard, PerShard<Feed> feeds, Links links, Testimony testimony) {
        this.testimony = testimony;
        this.shard = shard;
        this.links = links;
        this.streams = new PerShard<>(destination -> new OutboxStream(feeds.of(destination)));
    }

    boolean isFull(int destination) {
        return streams.of(destination).backlog() >= StoreLimits.BACKLOG_SENDS;
    }

    void add(int destination, Send send, long nowMillis) {
        long epoch = epochOfNext(destination, send.getEpoch());
        streams.of(destination)
                .add(send.toBuilder()
                        .setEpoch(epoch)
                        .setLogTimeMillis(nowMillis)
                        .build()
                        .toByteString());
    }

    void add(int destination, FlatCredit credit, long proposedEpoch, long nowMillis) {
        streams.of(destination).add(credit.asSend(writer, epochOfNext(destination, proposedEpoch), nowMillis));
    }

    private long epochOfNext(int destination, long proposed) {
        testimony.sent(destination);
        return links.with(destination).send(streams.of(destination).lastSequence() + 1, proposed, links.term());
    }

    Pulled pull(Pull pull, long nowMillis) {
        Pulled.Builder pulled = Pulled.newBuilder().setOutranked(!relays.isFirst(pull.getRank(), nowMillis));
        int mostPages = Math.ceilDiv(PULL_PAGES, Math.max(1, shard.shards() - 1));
        int bytes = 0;
        for (int i = 0; i < shard.shards() && bytes < PULL_BYTES; i++) {
            int destination = turn;
            turn = (turn + 1) % shard.shards();
            OutboxStream stream = streams.of(destination);
            boolean failing = pull.getFailingDestinationsList().contains(destination);
            boolean first = relaysTo.of(destination).isFirst(pull.getRank() + (failing ? FAILING_RANKS : 0), nowMillis);
            // A backup that took fresh sends would only split the first relay's parcels.
            long leastAgeMillis = first ? 0 : Integer.toUnsignedLong(pull.getLeaseMillis());
            int pages = first ? mostPages : 1;
            if (stream.isLeased(nowMillis) || pull.getSkipDestinationsList().contains(destination)) {
                continue;
            }
            if (stream.backlog() > 0
                    && stream.oldestAgeMillis(nowMillis) >= leastAgeMillis
                    && !links.with(destination).otherLostHistory()) {
                List<ByteString> sends = stream.oldest(
                        pull.getPaced() ? Math.clamp(pull.getPagesOrDefault(destination, 1), 1, pages) : pages);
                // A backup's lease would stop the first relay, whenever that is merely slow.
                if (first) {
                    pulled.addFirstFor(destination);
                    stream.lease(sends.size(), nowMillis, Integer.toUnsignedLong(pull.getLeaseMillis()));
                }
                Parcel parcel = parcelFor(destination).addAllSends(sends).build();
                bytes += parcel.getSerializedSize();
                pulled.addParcels(parcel);
            } else if (failing || (first && links.needsComparing(destination))) {
                pulled.addComparisons(parcelFor(destination));
            }
        }
        if (!pulled.getOutranked() && !links.lostHistory()) {
            testimony
                    .toOneOf(idleDestinations(), other -> streams.of(other).oldestAgeMillis(nowMillis))
                    .ifPresent(pulled::setTestimony);
        }
        return pulled.addAllBacklogs(backlogs(nowMillis)).build();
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

    void acknowledge(Receipts receipts) {
        List<Placement> placements = new ArrayList<>();
        for (Receipt receipt : receipts.getReceiptsList()) {
            boolean wasSent = receipt.getSource() == shard.number()
                    && Integer.compareUnsigned(receipt.getDestination(), shard.shards()) < 0
                    && Long.compareUnsigned(
                                    receipt.getThroughSequence(),
                                    streams.of(receipt.getDestination()).lastSequence())
                            <= 0
                    && links.with(receipt.getDestination()).sent().has(markOf(receipt));
            InvalidRequest.unless(wasSent, "a receipt is for sends that this shard never made");
            if (!receipt.getRecollection().getPlacement().isEmpty()) {
                placements.add(Holdings.placementIn(receipt.getRecollection().getPlacement()));
            }
        }
        placements.forEach(shard::learn);
        for (Receipt receipt : receipts.getReceiptsList()) {
            streams.of(receipt.getDestination()).acknowledge(receipt.getThroughSequence());
            links.with(receipt.getDestination()).acknowledge(markOf(receipt));
            if (!leavesSlotsInDoubt(receipt)) {
                links.with(receipt.getDestination()).heardOfSlots(links.term());
            }
            if (receipt.hasRecollection()) {
                links.compare(receipt.getDestination(), receipt.getRecollection());
            }
        }
    }

    /** Whether both may have forgotten a move, which the destination's newest data would bring back. Slots only move upwards. */
    private boolean leavesSlotsInDoubt(Receipt receipt) {
        return receipt.getDestination() > shard.number()
                && Slots.parse(receipt.getUnsureSlots()).stream()
                        .anyMatch(slot -> shard.placement().shardOfSlot(slot) == shard.number());
    }

    private static Mark markOf(Receipt receipt) {
        return Mark.newBuilder()
                .setEpoch(receipt.getEpoch())
                .setSequence(receipt.getThroughSequence())
                .build();
    }

    /** Of the streams that are not empty. */
    List<Backlog> backlogs(long nowMillis) {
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

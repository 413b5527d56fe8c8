package dev.tallowpay.gateway.admission;

import dev.tallowpay.gateway.admission.Neighbours.Topic;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.RefusedKeys;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Peer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/**
 * Copies {@link RefusedKeys} to every gateway, so that a retry is recognised, and its slot honoured, wherever it lands.
 * While all is well the table is empty and nothing is sent. Nor is what {@link TicketTrust} makes needless.
 *
 * <p>News goes along the origin's row, and from there down each column. A lost digest lets one retry pass as new.
 */
final class RefusalGossip {
    static final int REMEMBERED = 1 << 20;
    private static final Duration GATHER = Duration.ofMillis(20);

    /** News gathers that long for each so many gateways, or passing it round would take more CPU than the requests. */
    private static final int GATEWAYS_PER_GATHER = 40;

    /** News that was withheld is overdue, since its callers are already returning. It gathers only this long. */
    private static final Duration GATHER_IN_HASTE = Duration.ofMillis(3);

    private static final Duration HASTE = Duration.ofMillis(250);
    private static final int MAX_DIGEST_BYTES = 1 << 16;

    private final Loop loop;
    private final Neighbours neighbours;
    private final RefusedKeys keys;
    private final Digest alongRow = new Digest(Topic.REFUSALS_TO_PASS_ON, Grid::oneInEachColumn, Grid::rowPhase);
    private final Digest downColumn = new Digest(Topic.REFUSALS, Grid::column, Grid::columnPhase);
    private boolean inHaste;

    RefusalGossip(Loop loop, Clock clock, Neighbours neighbours) {
        this.loop = loop;
        this.neighbours = neighbours;
        keys = new RefusedKeys(REMEMBERED, clock, this::spread, new TicketTrust(clock, neighbours, this::tellWithheld));
        neighbours.listen(Topic.REFUSALS, (_, digest) -> RefusalRecords.read(digest, keys::learn));
        neighbours.listen(Topic.REFUSALS_TO_PASS_ON, (_, digest) -> RefusalRecords.read(digest, this::passOn));
    }

    RefusedKeys keys() {
        return keys;
    }

    private void spread(long intention, boolean booked, long atNanos) {
        alongRow.add(intention, booked, atNanos);
        downColumn.add(intention, booked, atNanos);
    }

    private void passOn(long intention, boolean booked, long atNanos) {
        keys.learn(intention, booked, atNanos);
        downColumn.add(intention, booked, atNanos);
    }

    private void tellWithheld() {
        alongRow.send();
        downColumn.send();
        inHaste = true;
        loop.after(HASTE, () -> inHaste = false);
        keys.listTrusted(this::spread);
    }

    private Duration gather() {
        return inHaste
                ? GATHER_IN_HASTE
                : GATHER.multipliedBy(Math.max(1, neighbours.grid().gateways() / GATEWAYS_PER_GATHER));
    }

    /** The refusals gathered since the last message to some neighbours. */
    private final class Digest {
        private final Topic topic;
        private final Function<Grid, List<Peer>> readers;
        private final ToDoubleFunction<Grid> phase;
        private final ByteBuffer gathered = ByteBuffer.allocate(MAX_DIGEST_BYTES);
        private long gatherNanos;

        Digest(Topic topic, Function<Grid, List<Peer>> readers, ToDoubleFunction<Grid> phase) {
            this.topic = topic;
            this.readers = readers;
            this.phase = phase;
        }

        void add(long intention, boolean booked, long atNanos) {
            if (readers.apply(neighbours.grid()).isEmpty()) {
                return;
            }
            if (gathered.remaining() < RefusalRecords.BYTES) {
                send();
            }
            if (gathered.position() == 0) {
                Duration gather = gather();
                gatherNanos = gather.toNanos();
                loop.atNextBeat(gather, phase.applyAsDouble(neighbours.grid()), this::send);
            }
            // It may wait that long here, and a caller who is on time must not seem early.
            RefusalRecords.write(gathered, intention, booked, atNanos - gatherNanos);
        }

        void send() {
            if (gathered.position() > 0) {
                neighbours.send(readers.apply(neighbours.grid()), topic, gathered);
            }
        }
    }
}

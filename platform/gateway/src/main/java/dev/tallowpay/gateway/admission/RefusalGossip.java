package dev.tallowpay.gateway.admission;

import dev.tallowpay.gateway.admission.Neighbours.Topic;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.RefusedKeys;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Peer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;

/**
 * Keeps every gateway's {@link RefusedKeys} the same, so that a retry is recognised, and its slot honoured, wherever it
 * lands. While all is well the table is empty and nothing is sent.
 *
 * <p>News goes along the origin's row, and from there down each column. A lost digest lets one retry
 * pass as new.
 */
final class RefusalGossip {
    static final int REMEMBERED = 1 << 20;

    private static final Duration GATHER = Duration.ofMillis(20);

    /** News gathers that long for each so many gateways, or passing it round would take more CPU than the requests. */
    private static final int GATEWAYS_PER_GATHER = 40;

    private static final int MAX_DIGEST_BYTES = 1 << 16;

    private final Loop loop;
    private final Neighbours neighbours;
    private final Duration gather;
    private final RefusedKeys keys;
    private final Digest alongRow;
    private final Digest downColumn;

    RefusalGossip(Loop loop, Clock clock, Neighbours neighbours) {
        this.loop = loop;
        this.neighbours = neighbours;
        int gateways = (neighbours.row().size() + 1) * (neighbours.column().size() + 1);
        gather = GATHER.multipliedBy(Math.max(1, gateways / GATEWAYS_PER_GATHER));
        alongRow = new Digest(Topic.REFUSALS_TO_PASS_ON, neighbours.oneInEachColumn(), neighbours.rowPhase());
        downColumn = new Digest(Topic.REFUSALS, neighbours.column(), neighbours.columnPhase());
        keys = new RefusedKeys(REMEMBERED, clock, this::spread);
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

    /** The refusals gathered since the last message to some neighbours. */
    private final class Digest {
        private final Topic topic;
        private final List<Peer> readers;
        private final double phase;
        private final ByteBuffer gathered = ByteBuffer.allocate(MAX_DIGEST_BYTES);

        Digest(Topic topic, List<Peer> readers, double phase) {
            this.topic = topic;
            this.readers = readers;
            this.phase = phase;
            send(); // Opens the links before they are needed.
        }

        void add(long intention, boolean booked, long atNanos) {
            if (readers.isEmpty()) {
                return;
            }
            if (gathered.remaining() < RefusalRecords.BYTES) {
                send();
            }
            if (gathered.position() == 0) {
                loop.atNextBeat(gather, phase, this::send);
            }
            // It may wait that long here, and a caller who is on time must not seem early.
            RefusalRecords.write(gathered, intention, booked, atNanos - gather.toNanos());
        }

        private void send() {
            neighbours.send(readers, topic, gathered);
        }
    }
}

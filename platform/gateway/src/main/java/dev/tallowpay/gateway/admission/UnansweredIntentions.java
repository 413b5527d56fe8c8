package dev.tallowpay.gateway.admission;

import dev.tallowpay.gateway.admission.Neighbours.Topic;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.IntentionSet;
import dev.tallowpay.overload.RecentHashes;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Peer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;

/**
 * The intentions that any gateway has lately left without an answer, by which an unmarked retry is
 * recognised wherever it lands. While all is well the set is empty and nothing is sent.
 *
 * <p>News goes along the origin's row, and from there down each column. A lost digest lets one retry
 * pass as new.
 */
final class UnansweredIntentions implements IntentionSet {
    private static final int REMEMBERED = 1 << 20;
    private static final Duration GATHER = Duration.ofMillis(20);

    /** News gathers that long for each so many gateways, or passing it round would take more CPU than the requests. */
    private static final int GATEWAYS_PER_GATHER = 40;

    private static final int MAX_DIGEST_BYTES = 1 << 16;

    private final Loop loop;
    private final Neighbours neighbours;
    private final Duration gather;
    private final RecentHashes hashes;
    private final Digest alongRow;
    private final Digest downColumn;

    UnansweredIntentions(Loop loop, Clock clock, Neighbours neighbours) {
        this.loop = loop;
        this.neighbours = neighbours;
        int gateways = (neighbours.row().size() + 1) * (neighbours.column().size() + 1);
        gather = GATHER.multipliedBy(Math.max(1, gateways / GATEWAYS_PER_GATHER));
        hashes = new RecentHashes(REMEMBERED, clock);
        alongRow = new Digest(Topic.INTENTIONS_TO_PASS_ON, neighbours.oneInEachColumn(), neighbours.rowPhase());
        downColumn = new Digest(Topic.INTENTIONS, neighbours.column(), neighbours.columnPhase());
        neighbours.listen(Topic.INTENTIONS_TO_PASS_ON, (from, digest) -> receive(digest, true));
        neighbours.listen(Topic.INTENTIONS, (from, digest) -> receive(digest, false));
    }

    @Override
    public boolean contains(long intention) {
        return hashes.contains(intention);
    }

    @Override
    public void add(long intention) {
        if (!hashes.contains(intention)) {
            alongRow.add(intention);
            downColumn.add(intention);
        }
        hashes.add(intention);
    }

    @Override
    public void remove(long intention) {
        hashes.remove(intention);
    }

    private void receive(ByteBuffer digest, boolean passOn) {
        while (digest.hasRemaining()) {
            long intention = digest.getLong();
            hashes.add(intention);
            if (passOn) {
                downColumn.add(intention);
            }
        }
    }

    /** The hashes gathered since the last message to some neighbours. */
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

        void add(long intention) {
            if (readers.isEmpty()) {
                return;
            }
            if (!gathered.hasRemaining()) {
                send();
            }
            if (gathered.position() == 0) {
                loop.atNextBeat(gather, phase, this::send);
            }
            gathered.putLong(intention);
        }

        private void send() {
            neighbours.send(readers, topic, gathered);
        }
    }
}

package dev.tallowpay.gateway.admission;

import dev.tallowpay.overload.IntentionSet;
import dev.tallowpay.overload.RecentHashes;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Tier;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The intentions that any gateway has lately left without an answer, by which an unmarked retry is
 * recognised wherever it lands. While all is well the set is empty and nothing is sent.
 *
 * <p>Gateways stand in a square. News goes along the origin's row, and from there down each column, so
 * 160 gateways need 24 links each. It is best effort: a lost digest lets one retry pass as new.
 */
final class UnansweredIntentions implements IntentionSet {
    private static final int REMEMBERED = 1 << 20;
    private static final int LARGEST_SINGLE_ROW = 8;
    private static final Duration GATHER = Duration.ofMillis(20);
    private static final int MAX_DIGEST_BYTES = 1 << 16;

    private final Node node;
    private final RecentHashes hashes;
    private final Digest alongRow;
    private final Digest downColumn;

    UnansweredIntentions(Node node) {
        this.node = node;
        this.hashes = new RecentHashes(REMEMBERED, node.loop());
        List<Peer> gateways = node.roster().tier(Tier.GATEWAY);
        int count = gateways.size();
        int self = node.self().index();
        int width = count <= LARGEST_SINGLE_ROW ? count : (int) Math.ceil(Math.sqrt(count));
        int rowStart = self - self % width;
        // The last row may be short; the first row stands in for its missing places.
        IntStream row = IntStream.range(0, width).map(column -> rowStart + column < count ? rowStart + column : column);
        IntStream column = IntStream.iterate(self % width, index -> index < count, index -> index + width);
        alongRow = new Digest(
                true, row.filter(index -> index != self).mapToObj(gateways::get).toList());
        downColumn = new Digest(
                false,
                column.filter(index -> index != self).mapToObj(gateways::get).toList());
        node.messenger().onMessage((from, message) -> receive(ByteBuffer.wrap(message)));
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

    private void receive(ByteBuffer digest) {
        boolean passOn = digest.get() == 1;
        while (digest.hasRemaining()) {
            long intention = digest.getLong();
            hashes.add(intention);
            if (passOn) {
                downColumn.add(intention);
            }
        }
    }

    /** A flag byte, and the hashes gathered since the last one was sent. */
    private final class Digest {
        private final List<Peer> readers;
        private final ByteBuffer gathered = ByteBuffer.allocate(MAX_DIGEST_BYTES);

        Digest(boolean passOn, List<Peer> readers) {
            this.readers = readers;
            gathered.put((byte) (passOn ? 1 : 0));
            send(); // Opens the links before they are needed.
        }

        void add(long intention) {
            if (readers.isEmpty()) {
                return;
            }
            if (gathered.remaining() < Long.BYTES) {
                send();
            }
            if (gathered.position() == 1) {
                node.loop().after(GATHER, this::send);
            }
            gathered.putLong(intention);
        }

        private void send() {
            byte[] message = Arrays.copyOf(gathered.array(), gathered.position());
            gathered.position(1);
            readers.forEach(reader -> node.messenger().send(reader, message));
        }
    }
}

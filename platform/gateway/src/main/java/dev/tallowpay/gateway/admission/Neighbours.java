package dev.tallowpay.gateway.admission;

import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Tier;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * The gateways that this one talks to. Gateways stand in a square, and each knows its row and its column:
 * news reaches all in two hops, and 160 gateways need 24 links each. Delivery is best effort.
 */
final class Neighbours {
    /** The first byte of a message. */
    enum Topic {
        REFUSALS,
        REFUSALS_TO_PASS_ON,
        PART_WANTED,
        PART,
        TRAFFIC
    }

    private static final int LARGEST_SINGLE_ROW = 8;

    private final Node node;
    private final double rowPhase;
    private final double columnPhase;
    private final List<Peer> row;
    private final List<Peer> column;
    private final List<Peer> oneInEachColumn;
    private final Map<Topic, BiConsumer<Peer, ByteBuffer>> listeners = new EnumMap<>(Topic.class);

    Neighbours(Node node) {
        this.node = node;
        int count = node.roster().tier(Tier.GATEWAY).size();
        int self = node.self().index();
        int width = count <= LARGEST_SINGLE_ROW ? count : (int) Math.ceil(Math.sqrt(count));
        int rowStart = self - self % width;
        rowPhase = (double) rowStart / count;
        columnPhase = (double) (self % width) / width;
        row = others(IntStream.range(rowStart, Math.min(count, rowStart + width)));
        column = others(IntStream.iterate(self % width, index -> index < count, index -> index + width));
        // The last row may be short; the first row stands in for its missing places.
        oneInEachColumn =
                others(IntStream.range(0, width).map(place -> rowStart + place < count ? rowStart + place : place));
        node.messenger().onMessage((from, bytes) -> {
            ByteBuffer message = ByteBuffer.wrap(bytes);
            listeners
                    .getOrDefault(Topic.values()[message.get()], (peer, unread) -> {})
                    .accept(from, message);
        });
    }

    List<Peer> row() {
        return row;
    }

    /** The members of a row talk at one moment of a period, and each row has its own. */
    double rowPhase() {
        return rowPhase;
    }

    double columnPhase() {
        return columnPhase;
    }

    List<Peer> column() {
        return column;
    }

    List<Peer> oneInEachColumn() {
        return oneInEachColumn;
    }

    void listen(Topic topic, BiConsumer<Peer, ByteBuffer> listener) {
        listeners.put(topic, listener);
    }

    /** Sends what has been put into {@code body}, and clears it. */
    void send(List<Peer> readers, Topic topic, ByteBuffer body) {
        byte[] message = ByteBuffer.allocate(1 + body.position())
                .put((byte) topic.ordinal())
                .put(body.flip())
                .array();
        body.clear();
        readers.forEach(reader -> node.messenger().send(reader, message));
    }

    private List<Peer> others(IntStream indexes) {
        return indexes.filter(index -> index != node.self().index())
                .mapToObj(node.roster().tier(Tier.GATEWAY)::get)
                .toList();
    }
}

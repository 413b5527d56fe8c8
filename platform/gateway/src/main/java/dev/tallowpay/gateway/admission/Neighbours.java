package dev.tallowpay.gateway.admission;

import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Tier;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Messages to and from the gateways of this one's {@link Grid}. Delivery is best effort. */
final class Neighbours {
    /** The first byte of a message. */
    enum Topic {
        REFUSALS,
        REFUSALS_TO_PASS_ON,
        PART_WANTED,
        PART,
        TRAFFIC,
        DISTRUST,
        DISTRUST_TO_PASS_ON,
        /** Empty, it opens a link before that is needed. Its body is for {@link EdgeHeadroom}: 0.4.0 fails on a new topic. */
        HELLO
    }

    private final Node node;
    private final Map<Topic, BiConsumer<Peer, ByteBuffer>> listeners = new EnumMap<>(Topic.class);
    private Grid grid;

    Neighbours(Node node) {
        this.node = node;
        grid = meet(node.roster());
        node.onRoster(roster -> grid = meet(roster));
        node.messenger().onMessage((from, bytes) -> {
            ByteBuffer message = ByteBuffer.wrap(bytes);
            listeners
                    .getOrDefault(Topic.values()[message.get()], (peer, unread) -> {})
                    .accept(from, message);
        });
    }

    /** It changes with the roster. */
    Grid grid() {
        return grid;
    }

    void listen(Topic topic, BiConsumer<Peer, ByteBuffer> listener) {
        listeners.put(topic, listener);
    }

    void send(List<Peer> readers, Topic topic) {
        send(readers, topic, ByteBuffer.allocate(0));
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

    private Grid meet(Roster roster) {
        Grid next = Grid.around(node.self().index(), roster.tier(Tier.GATEWAY));
        send(next.oneInEachColumn(), Topic.HELLO);
        send(next.column(), Topic.HELLO);
        return next;
    }
}

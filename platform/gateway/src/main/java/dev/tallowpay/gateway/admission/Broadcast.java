package dev.tallowpay.gateway.admission;

import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Tier;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Carries a gateway's news to all the others, at most once. It goes along the origin's row of the {@link Grid} and down each
 * column, and also the other way round, so that one dead gateway cuts nobody off.
 */
final class Broadcast {
    enum Topic {
        /** It leaves with the next {@link #flush}. */
        REPORT,
        /** It leaves sooner, since a refused caller may try another gateway at once. */
        REFUSALS
    }

    static final Duration URGENT = Duration.ofMillis(10);

    private static final int HEAD_BYTES = Integer.BYTES + Long.BYTES + 1 + Integer.BYTES;

    private final Node node;
    private final BiConsumer<Topic, ByteBuffer> listener;
    private final ByteArrayOutputStream forRow = new ByteArrayOutputStream();
    private final ByteArrayOutputStream forColumn = new ByteArrayOutputStream();

    /** The last id of each origin. The upper half of an id stands for the process, and the lower half counts. */
    private final Map<Integer, Long> lastIds = new HashMap<>();

    private Grid grid;
    private long id;
    private boolean flushDue;

    /** @param process differs from that of this gateway's last process */
    Broadcast(Node node, int process, BiConsumer<Topic, ByteBuffer> listener) {
        this.node = node;
        this.listener = listener;
        this.id = (long) process << Integer.SIZE;
        this.grid = gridOf(node.roster());
        node.onRoster(roster -> grid = gridOf(roster));
        node.messenger().onMessage(this::receive);
    }

    private Grid gridOf(Roster roster) {
        return Grid.around(node.self().index(), roster.tier(Tier.GATEWAY));
    }

    void publish(Topic topic, byte[] news, int length) {
        byte[] item = ByteBuffer.allocate(HEAD_BYTES + length)
                .putInt(node.self().index())
                .putLong(++id)
                .put((byte) topic.ordinal())
                .putInt(length)
                .put(news, 0, length)
                .array();
        forRow.writeBytes(item);
        forColumn.writeBytes(item);
    }

    void flush() {
        send(forRow, grid.row());
        send(forColumn, grid.column());
    }

    private void send(ByteArrayOutputStream items, List<Peer> readers) {
        if (items.size() > 0) {
            byte[] message = items.toByteArray();
            items.reset();
            readers.forEach(reader -> node.messenger().send(reader, message));
        }
    }

    private void receive(Peer from, byte[] message) {
        ByteArrayOutputStream onward = grid.row().contains(from) ? forColumn : forRow;
        for (ByteBuffer items = ByteBuffer.wrap(message); items.hasRemaining(); ) {
            int start = items.position();
            int origin = items.getInt();
            long itemId = items.getLong();
            Topic topic = Topic.values()[items.get()];
            int length = items.getInt();
            items.position(items.position() + length);
            if (origin == from.index() && !grid.singleRow()) {
                onward.write(message, start, HEAD_BYTES + length);
                if (topic == Topic.REFUSALS) {
                    flushSoon();
                }
            }
            if (isNew(origin, itemId)) {
                listener.accept(topic, items.slice(start + HEAD_BYTES, length));
            }
        }
    }

    private boolean isNew(int origin, long itemId) {
        long last = lastIds.getOrDefault(origin, ~itemId);
        boolean isNew = (itemId ^ last) >>> Integer.SIZE != 0 || itemId > last;
        if (isNew) {
            lastIds.put(origin, itemId);
        }
        return isNew;
    }

    private void flushSoon() {
        if (!flushDue) {
            flushDue = true;
            node.loop().after(URGENT, () -> {
                flushDue = false;
                flush();
            });
        }
    }
}

package dev.tallowpay.gateway.admission;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Tier;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.EnumMap;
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
        REFUSALS,
        /** These two go from one gateway to another: see {@link RefusalCopy}. */
        PART_WANTED,
        PART,
        /** What callers with a limit have been let in with. See {@link #QUOTAS_MARK}. */
        QUOTAS
    }

    /** A message's first byte. One with another is ignored. Earlier releases used 0 to 7, and take this for a harmless notice. */
    private static final byte FORMAT = 5;

    /**
     * Release 0.5 fails on a topic that it does not know, but passes over a report in another format. So news of quotas
     * goes as a report that begins with this.
     */
    private static final byte QUOTAS_MARK = 'Q';

    static final Duration URGENT = Duration.ofMillis(10);

    private static final int HEAD_BYTES = Integer.BYTES + Long.BYTES + 1 + Integer.BYTES;

    private final Node node;
    private final Map<Topic, BiConsumer<Peer, ByteBuffer>> listeners = new EnumMap<>(Topic.class);
    private final ByteArrayOutputStream forRow = new ByteArrayOutputStream();
    private final ByteArrayOutputStream forColumn = new ByteArrayOutputStream();

    /** The last id of each origin. The upper half of an id stands for the process, and the lower half counts. */
    private final Map<Integer, Long> lastIds = new HashMap<>();

    private Grid grid;
    private long id;
    private boolean flushDue;

    /** @param process differs from that of this gateway's last process */
    Broadcast(Node node, int process) {
        this.node = node;
        this.id = (long) process << Integer.SIZE;
        this.grid = gridOf(node.roster());
        node.onRoster(roster -> grid = gridOf(roster));
        node.messenger().onMessage(this::receive);
    }

    private Grid gridOf(Roster roster) {
        return Grid.around(node.self().index(), roster.tier(Tier.GATEWAY));
    }

    /** The listener is also told which neighbour brought the item. */
    void listen(Topic topic, BiConsumer<Peer, ByteBuffer> listener) {
        listeners.put(topic, listener);
    }

    List<Peer> neighbours() {
        return grid.row().isEmpty() ? grid.column() : grid.row();
    }

    void publish(Topic topic, ByteBuffer news) {
        byte[] item = item(++id, topic, news);
        forRow.writeBytes(item);
        forColumn.writeBytes(item);
    }

    /** Sends an item to one neighbour, at once. */
    void tell(Peer neighbour, Topic topic, ByteBuffer news) {
        var items = new ByteArrayOutputStream();
        items.writeBytes(item(id, topic, news));
        send(items, List.of(neighbour));
    }

    private byte[] item(long itemId, Topic topic, ByteBuffer news) {
        byte[] mark = topic == Topic.QUOTAS ? new byte[] {QUOTAS_MARK} : new byte[0];
        return ByteBuffer.allocate(HEAD_BYTES + mark.length + news.remaining())
                .putInt(node.self().index())
                .putLong(itemId)
                .put((byte) (topic == Topic.QUOTAS ? Topic.REPORT : topic).ordinal())
                .putInt(mark.length + news.remaining())
                .put(mark)
                .put(news)
                .array();
    }

    void flush() {
        send(forRow, grid.row());
        send(forColumn, grid.column());
    }

    private void send(ByteArrayOutputStream items, List<Peer> readers) {
        if (items.size() > 0) {
            byte[] message = ByteBuffer.allocate(1 + items.size())
                    .put(FORMAT)
                    .put(items.toByteArray())
                    .array();
            items.reset();
            readers.forEach(reader -> node.messenger().send(reader, message));
        }
    }

    private void receive(Peer from, byte[] message) {
        if (message[0] != FORMAT) {
            return;
        }
        ByteArrayOutputStream onward = grid.row().contains(from) ? forColumn : forRow;
        for (ByteBuffer items = ByteBuffer.wrap(message).position(1); items.hasRemaining(); ) {
            int start = items.position();
            int origin = items.getInt();
            long itemId = items.getLong();
            Topic topic = Topic.values()[items.get()];
            int length = items.getInt();
            ByteBuffer news = items.slice(items.position(), length);
            items.position(items.position() + length);
            if (topic == Topic.REPORT && length > 0 && news.get(0) == QUOTAS_MARK) {
                topic = Topic.QUOTAS;
                news.position(1);
            }
            boolean forAll = topic != Topic.PART_WANTED && topic != Topic.PART;
            if (forAll && origin == from.index() && !grid.singleRow()) {
                onward.write(message, start, HEAD_BYTES + length);
                if (topic != Topic.REPORT) {
                    flushSoon();
                }
            }
            if (!forAll || isNew(origin, itemId)) {
                requireNonNull(listeners.get(topic)).accept(from, news);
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

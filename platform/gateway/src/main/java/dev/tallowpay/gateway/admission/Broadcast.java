package dev.tallowpay.gateway.admission;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.overload.admission.AdmissionController;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Tier;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries a gateway's news to all the others, at most once. It goes along the origin's row of the {@link Grid} and down each
 * column, and also the other way round, so that one dead gateway cuts nobody off. A large fleet takes the {@link HubRoute}, and
 * the grid only while that fails some gateway.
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

    private static final List<Topic> TOPICS = List.of(Topic.values());

    /**
     * The first byte of a message on the grid. One with an unknown byte is ignored. Earlier releases used 0 to 7, and take this
     * for a harmless notice.
     */
    private static final byte GRID = 5;

    /**
     * Release 0.5 fails on a topic that it does not know, but passes over a report in another format. So news of quotas
     * goes as a report that begins with this.
     */
    private static final byte QUOTAS_MARK = 'Q';

    /** In a fleet with hubs, an item of only one of these goes before each report on the grid, in the same disguise. */
    private static final byte HUBS_WORK = 'H';

    private static final byte HUBS_FAIL = 'G';

    /** Items overtake each other only if they are in different lanes: reports, other news on the grid, and by the hubs. */
    private static final int LANES = 3;

    static final Duration URGENT = Duration.ofMillis(10);

    private static final int HEAD_BYTES = Integer.BYTES + Long.BYTES + 1 + Integer.BYTES;

    private final Node node;
    private final long epochNanos;
    private final Map<Topic, BiConsumer<Peer, ByteBuffer>> listeners = new EnumMap<>(Topic.class);
    private final Bundle forRow = new Bundle(GRID);
    private final Bundle forColumn = new Bundle(GRID);
    private final GridDemand demand;

    /** The last id in each lane of each origin. The upper half of an id stands for the process, and the lower half counts. */
    private long[] lastIds = new long[0];

    private Grid grid;
    private @Nullable HubRoute hubs;
    private long id;
    private boolean flushDue;

    /**
     * @param process differs from that of this gateway's last process
     * @param epochNanos what takes the loop's clock to the wall clock
     */
    Broadcast(Node node, int process, long epochNanos) {
        this.node = node;
        this.epochNanos = epochNanos;
        this.id = (long) process << Integer.SIZE;
        this.demand = new GridDemand(node.loop());
        follow(node.roster());
        node.onRoster(this::follow);
        node.messenger().onMessage(this::receive);
    }

    private void follow(Roster roster) {
        grid = Grid.around(node.self().index(), roster.tier(Tier.GATEWAY));
        if (grid.gateways() < Hubs.LEAST_FLEET) {
            hubs = null;
        } else if (hubs == null) {
            hubs = new HubRoute(node, Hubs.around(node.self(), roster), epochNanos);
        } else {
            hubs.follow(Hubs.around(node.self(), roster));
        }
    }

    /** The listener is also told which neighbour brought the item. */
    void listen(Topic topic, BiConsumer<Peer, ByteBuffer> listener) {
        listeners.put(topic, listener);
    }

    List<Peer> neighbours() {
        return grid.row().isEmpty() ? grid.column() : grid.row();
    }

    void publish(Topic topic, ByteBuffer news) {
        HubRoute route = hubs;
        Duration interval = topic == Topic.REFUSALS ? URGENT : AdmissionController.TICK;
        if (route != null && topic == Topic.REPORT) {
            report(route, news);
        } else if (route != null && !demand.exists() && route.affords(news.remaining(), interval)) {
            route.publish(item(++id, topic, news), true);
        } else {
            putOnGrid(item(++id, topic, news));
        }
    }

    /** Reports always go by the hubs, since that shows when those work again. */
    private void report(HubRoute route, ByteBuffer news) {
        boolean works = route.review();
        if (!works) {
            demand.asked();
        }
        byte[] verdict = item(++id, Topic.REPORT, ByteBuffer.wrap(new byte[] {works ? HUBS_WORK : HUBS_FAIL}));
        byte[] report = item(++id, Topic.REPORT, news);
        route.publish(report, false);
        if (demand.exists()) {
            putOnGrid(verdict);
            putOnGrid(report);
        }
        demand.reported();
    }

    private void putOnGrid(byte[] item) {
        forRow.add(item);
        forColumn.add(item);
    }

    /** Sends an item to one neighbour, at once. */
    void tell(Peer neighbour, Topic topic, ByteBuffer news) {
        var bundle = new Bundle(GRID);
        bundle.add(item(id, topic, news));
        bundle.sendTo(List.of(neighbour), node.messenger());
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
        forRow.sendTo(grid.row(), node.messenger());
        forColumn.sendTo(grid.column(), node.messenger());
        if (hubs != null) {
            hubs.flush();
        }
    }

    private void receive(Peer from, byte[] message) {
        boolean onGrid = message[0] == GRID;
        if (!onGrid && !HubRoute.carries(message[0])) {
            return;
        }
        long now = node.loop().nanos();
        boolean urgent = false;
        int knowsOfHubs = -1;
        for (ByteBuffer items = ByteBuffer.wrap(message).position(1); items.hasRemaining(); ) {
            int start = items.position();
            int origin = items.getInt();
            long itemId = items.getLong();
            Topic topic = TOPICS.get(items.get());
            int length = items.getInt();
            int body = items.position();
            items.position(body + length);
            byte mark = topic == Topic.REPORT && length > 0 ? message[body] : 0;
            if (mark == QUOTAS_MARK) {
                topic = Topic.QUOTAS;
                body++;
            }
            boolean forAll = topic != Topic.PART_WANTED && topic != Topic.PART;
            urgent |= topic != Topic.REPORT;
            if (!onGrid && hubs != null) {
                hubs.heard(origin, now);
            } else if (onGrid && forAll && origin == from.index() && !grid.singleRow()) {
                (grid.row().contains(from) ? forColumn : forRow).add(message, start, HEAD_BYTES + length);
                if (topic != Topic.REPORT) {
                    flushSoon();
                }
            }
            if (mark == HUBS_WORK || mark == HUBS_FAIL) {
                knowsOfHubs = origin;
                if (mark == HUBS_FAIL) {
                    demand.asked();
                }
                continue;
            }
            if (onGrid && topic == Topic.REPORT && origin != knowsOfHubs) {
                demand.heardOldRelease();
            }
            if (!forAll || isNew(origin, topic == Topic.REPORT ? 0 : onGrid ? 1 : 2, itemId)) {
                requireNonNull(listeners.get(topic)).accept(from, items.slice(body, items.position() - body));
            }
        }
        if (!onGrid && hubs != null) {
            hubs.passOn(message[0], message, 1, message.length - 1, urgent);
        }
    }

    private boolean isNew(int origin, int lane, long itemId) {
        int place = origin * LANES + lane;
        if (place >= lastIds.length) {
            lastIds = Arrays.copyOf(lastIds, 2 * place + 1);
        }
        long last = lastIds[place];
        boolean isNew = origin != node.self().index() && ((itemId ^ last) >>> Integer.SIZE != 0 || itemId > last);
        if (isNew) {
            lastIds[place] = itemId;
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

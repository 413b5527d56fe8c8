package dev.tallowpay.gateway.admission;

import dev.tallowpay.overload.admission.AdmissionController;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Node;
import java.time.Duration;
import java.util.Arrays;

/**
 * Carries a {@link Broadcast}'s items up to the team's {@link Hubs}, across to the other teams', and down to all. It also
 * knows whether that works for this gateway. See journal/idle-nodes.md.
 */
final class HubRoute {
    /** First bytes of messages. Each says what its reader is to do, so gateways need not agree on who is a hub. */
    private static final byte UP = 8;

    private static final byte ACROSS = 9;
    private static final byte DOWN = 10;

    /** The part of a tick in which the other hubs' messages arrive. One that is later waits a tick, or comes by the other path. */
    private static final double CROSSING = 0.15;

    /** Two reports' time. */
    private static final long LATELY_NANOS = 2 * AdmissionController.TICK.toNanos();

    /** A hub sends each item to its whole team, so it would need over 13 MB a second if all sent this much every 10 ms. */
    private static final int MOST_BYTES_DOWN = 128 << 10;

    private final Node node;
    private final Loop loop;
    private final long epochNanos;
    private final Bundle up = new Bundle(UP);
    private final Bundle across = new Bundle(ACROSS);
    private final Bundle down = new Bundle(DOWN);

    private Hubs hubs;

    /** When an item of each team last came this way. Of its own team, only the echo of its own items counts. */
    private long[] heardAt = new long[0];

    private long reportedAt;
    private long hurriedAt;
    private boolean acrossDue;
    private boolean downDue;
    private boolean hurrying;

    /** @param epochNanos what takes the loop's clock to the wall clock */
    HubRoute(Node node, Hubs hubs, long epochNanos) {
        this.node = node;
        this.loop = node.loop();
        this.epochNanos = epochNanos;
        this.hubs = hubs;
        reportedAt = loop.nanos();
        hurriedAt = reportedAt;
        follow(hubs);
    }

    void follow(Hubs next) {
        hubs = next;
        if (heardAt.length != next.teams()) {
            heardAt = new long[next.teams()];
            Arrays.fill(heardAt, reportedAt - 2 * LATELY_NANOS);
        }
    }

    static boolean carries(byte kind) {
        return kind == UP || kind == ACROSS || kind == DOWN;
    }

    /** Whether the hubs can afford an item of this size from every gateway, at this interval. */
    boolean affords(int bytes, Duration interval) {
        return (long) bytes * hubs.gateways() * hubs.team().size()
                <= MOST_BYTES_DOWN * interval.dividedBy(Broadcast.URGENT);
    }

    /** Call before each report. Returns whether every team has been heard lately, or at least since the last report. */
    boolean review() {
        long now = loop.nanos();
        long since = now - Math.max(LATELY_NANOS, now - reportedAt);
        reportedAt = now;
        if (hubs.path() != Hubs.NO_PATH) {
            heardAt[hubs.teamOf(node.self().index())] = now;
        }
        return Arrays.stream(heardAt).allMatch(at -> at - since >= 0);
    }

    /** It leaves with the next {@link #flush}. */
    void publish(byte[] item, boolean urgent) {
        up.add(item);
        if (hubs.path() != Hubs.NO_PATH) {
            passOn(UP, item, 0, item.length, urgent);
        }
    }

    void flush() {
        up.sendTo(hubs.own(), node.messenger());
    }

    /** Takes note of an item that has come this way, even if it is not new. */
    void heard(int origin, long now) {
        int self = node.self().index();
        if (origin == self || hubs.teamOf(origin) != hubs.teamOf(self)) {
            heardAt[hubs.teamOf(origin)] = now;
        }
    }

    /** Takes the items of a message of that kind. */
    void passOn(byte kind, byte[] items, int start, int length, boolean urgent) {
        if (kind == DOWN) {
            return;
        }
        down.add(items, start, length);
        if (kind == UP) {
            across.add(items, start, length);
        }
        if (urgent) {
            hurry();
            return;
        }
        if (kind == UP && !acrossDue) {
            acrossDue = true;
            atBeat(0, () -> {
                acrossDue = false;
                across.sendTo(hubs.across(), node.messenger());
            });
        }
        if (!downDue) {
            downDue = true;
            atBeat(CROSSING, () -> {
                downDue = false;
                down.sendTo(hubs.team(), node.messenger());
            });
        }
    }

    /** The hubs of a path act together, by the wall clock, and the paths take turns. So no report waits long at a hop. */
    private void atBeat(double offset, Runnable task) {
        long tick = AdmissionController.TICK.toNanos();
        double phase = offset + (double) hubs.path() / Hubs.PATHS - (double) Math.floorMod(epochNanos, tick) / tick;
        loop.atNextBeat(AdmissionController.TICK, phase - Math.floor(phase), task);
    }

    private void hurry() {
        if (!hurrying) {
            hurrying = true;
            long wait = Math.max(0, hurriedAt + Broadcast.URGENT.toNanos() - loop.nanos());
            loop.after(Duration.ofNanos(wait), () -> {
                hurrying = false;
                hurriedAt = loop.nanos();
                across.sendTo(hubs.across(), node.messenger());
                down.sendTo(hubs.team(), node.messenger());
            });
        }
    }
}

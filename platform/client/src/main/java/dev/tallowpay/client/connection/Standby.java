package dev.tallowpay.client.connection;

import dev.tallowpay.overload.StandbySetting;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A device's second connection, on which another gateway says when the fleet finds its home unfit, and fit again. A device
 * calls too seldom to find that out for itself, and a starved gateway has no CPU to warn it. While it is away, it calls on
 * this connection. See journal/sick-machines.md.
 *
 * <p>Only a device that starts, or returns from a rest, dials for one. Any other keeps the connection that it leaves at its
 * next {@linkplain Home#draw move}. So a fault causes no dial here, and the dials after one are paid for by calls.
 */
final class Standby {
    /** Devices that start together dial over this span, and a program that makes one call has ended before it. */
    private static final long LEAST_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long MOST_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** To find a gateway in another zone. */
    private static final int DIALS = 3;

    /** A little less than a gateway keeps an idle connection. */
    private static final long RESTED_NANOS = TimeUnit.SECONDS.toNanos(110);

    /** With a rest on top, well within the ten minutes for which a gateway keeps a standby. */
    private static final long RENEW_NANOS = TimeUnit.MINUTES.toNanos(4);

    /**
     * A dial that many devices want at once waits for a random number of calls, up to this. A handshake has the packets
     * of six, so the return of a third of the fleet adds an eighth.
     */
    private static final int MOST_CALLS_PER_DIAL = 16;

    /** A dial that took longer has lost a packet, or queued behind other handshakes. */
    private static final long CROWDED_NANOS = TimeUnit.MILLISECONDS.toNanos(950);

    private static final int ZONES = 3;

    private final Connections<?> device;
    private @Nullable Connection spare;
    private int dialsLeft = DIALS;
    private boolean dialDue;

    /** Until a dial that can wait is paid for; negative if none is wanted. */
    private int callsToDial = -1;

    private boolean hasLost;
    private long lostAt;
    private boolean hasCalled;
    private long calledAt;

    /** The gateway that the spare gives news of, and its name. That is 0 until the spare has been asked. */
    private int watched;

    private int watchedName;
    private long askedAt;
    private boolean replied;
    private boolean unfit;

    /** Whether that gateway has healed since the device left it. */
    private boolean recalled;

    Standby(Connections<?> device) {
        this.device = device;
    }

    /** See {@link Connections#adoptStandby}. */
    boolean adopt(Connection second, int homeName) {
        if (spare != null) {
            return false;
        }
        spare = second;
        dialsLeft = 0;
        ask(second, device.home().gateway(), homeName);
        replied = true;
        return true;
    }

    /** Whether calls should keep away from this gateway. */
    boolean shuns(int gateway) {
        return unfit && gateway == watched;
    }

    /** The gateway that the device could move to without a dial, or else the fallback. */
    int refugeOr(int fallback) {
        return spare != null && spare.usable() && !away() ? spare.gateway() : fallback;
    }

    /** Whether it has lately lost its standby, or moved to it. */
    boolean justLost() {
        return hasLost && device.transport.nanos() - lostAt < RENEW_NANOS;
    }

    private void noteLoss() {
        hasLost = true;
        lostAt = device.transport.nanos();
    }

    /** Whether the connection is worth keeping although it is idle. */
    boolean holds(Connection connection) {
        return connection.equals(spare) && !rested();
    }

    /** Counts a call. Returns {@link #healed} once, when the dial that going back may take is paid for. */
    int called() {
        long now = device.transport.nanos();
        dialsLeft = rested() ? DIALS : dialsLeft;
        hasCalled = true;
        calledAt = now;
        if (spare != null && watchedName != 0 && !away()) {
            if (!replied && now - askedAt > Connection.SILENT_NANOS) {
                drop();
            } else if (now - askedAt > RENEW_NANOS) {
                ask(spare, watched, watchedName);
            }
        }
        callsToDial -= callsToDial > 0 ? 1 : 0;
        review();
        int healed = healed();
        if (healed < 0 || !paidFor()) {
            return -1;
        }
        recalled = false;
        return healed;
    }

    private boolean paidFor() {
        callsToDial = callsToDial < 0 ? device.transport.random().nextInt(MOST_CALLS_PER_DIAL) : callsToDial;
        boolean paid = callsToDial == 0;
        callsToDial = paid ? -1 : callsToDial;
        return paid;
    }

    /** The gateway that the device has left and should go back to, or -1. */
    int healed() {
        return recalled && away() ? watched : -1;
    }

    /** Has the spare watch the present home, or plans its dial. */
    void review() {
        Connection own = device.openTo(device.home().gateway());
        if (own == null || own.name() == 0 || away()) {
            return;
        }
        if (spare == null) {
            if (dialsLeft > 0 && !dialDue && (own.dialNanos() <= CROWDED_NANOS || paidFor())) {
                planDial();
            }
        } else if (spare.usable()) {
            if (!suits(spare, own) && (dialsLeft > 0 || !canWatch(spare, own))) {
                drop();
                planDial();
            } else if (own.name() != watchedName || own.gateway() != watched) {
                dialsLeft = 0;
                ask(spare, own.gateway(), own.name());
            }
        }
    }

    /** The device has a new home. The connection that it leaves, if any, becomes the spare unless there is a better one. */
    void moved(Connection to, @Nullable Connection from) {
        boolean keep =
                spare != null && (suits(spare, to) || (canWatch(spare, to) && (from == null || !suits(from, to))));
        recalled = false;
        if (!keep) {
            forget();
            spare = from != null && canWatch(from, to) ? from : null;
        }
    }

    void heard(Connection connection) {
        replied |= connection.equals(spare);
    }

    /** @param name that of the watched gateway if it is unfit; 0 if it is fit again */
    void told(Connection by, int name) {
        if (!by.equals(spare) || (name != 0 && name != watchedName)) {
            return;
        }
        unfit = name != 0;
        recalled = !unfit;
        if (unfit && device.home().gateway() == watched) {
            noteLoss();
            device.home().moveTo(by.gateway());
        }
    }

    /** A connection has closed, or its dial has failed. */
    void lost(Connection connection) {
        int home = device.home().gateway();
        if (connection.equals(spare)) {
            dialsLeft = 0;
            noteLoss();
            forget();
        } else if (connection.gateway() == home && !connection.retired() && device.openTo(home) == null) {
            if (rested()) {
                drop();
            } else if (refugeOr(home) != home) {
                noteLoss();
                device.home().moveTo(refugeOr(home));
            }
        }
    }

    private boolean away() {
        return spare != null && spare.gateway() == device.home().gateway();
    }

    private boolean rested() {
        return hasCalled && device.transport.nanos() - calledAt > RESTED_NANOS;
    }

    private static boolean canWatch(Connection second, Connection own) {
        return second.name() != 0
                && own.name() != 0
                && second.name() != own.name()
                && second.gateway() != own.gateway();
    }

    private static boolean suits(Connection second, Connection own) {
        return canWatch(second, own) && StandbySetting.apart(own.name(), second.name());
    }

    private void ask(Connection second, int gateway, int name) {
        unfit = false;
        watched = gateway;
        watchedName = name;
        askedAt = device.transport.nanos();
        replied = false;
        second.askForNews(name);
    }

    private void planDial() {
        if (dialsLeft > 0 && !dialDue && device.transport.gateways() > 1) {
            dialDue = true;
            device.transport.after(device.transport.random().nextLong(LEAST_DELAY_NANOS, MOST_DELAY_NANOS), this::dial);
        }
    }

    private void dial() {
        dialDue = false;
        int home = device.home().gateway();
        if (spare == null && device.openTo(home) != null) {
            int other = device.home().another();
            // Gateways are usually dealt to three zones in turn.
            boolean unlikely = dialsLeft == DIALS && other % ZONES == home % ZONES;
            dialsLeft--;
            spare = device.dial(
                    unlikely
                            ? Math.min(other, home)
                                    + 1
                                    + device.transport.random().nextInt(2)
                            : other);
        }
    }

    private void drop() {
        Connection dropped = spare;
        forget();
        if (dropped != null) {
            dropped.retire();
        }
    }

    private void forget() {
        spare = null;
        watchedName = 0;
        unfit = false;
        recalled = false;
    }
}

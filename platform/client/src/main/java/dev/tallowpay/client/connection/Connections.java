package dev.tallowpay.client.connection;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A device's connections: usually one, and its {@link Standby}. It moves to another gateway only once a connection to that one has opened. So no
 * call waits for a move, and a device whose gateways are all silent stays where its requests are. The exception is a
 * silent gateway that cannot be pinged, where an open connection shows nothing. Not thread-safe.
 */
public final class Connections<C extends Connection> {
    /** See {@link #rest}. */
    public static final long RESTLESS = 0;

    /**
     * The packets of a gateway's loss can fill the link, and TCP's backoff then looks like silence. Dials for it would keep
     * the link full for good. So a device that has just lost a gateway, and calls seldom, waits this much longer.
     */
    private static final int SILENT_SECONDS_AFTER_A_LOSS = 64;

    final Transport<C> transport;
    final Unanswered unanswered = new Unanswered();
    final Standby standby;

    private final Home home;
    private final List<C> all = new ArrayList<>(1);

    /** The dial that moves the device if it opens, or the open connection that does if it replies. */
    private @Nullable Connection successor;

    /** Whether that dial was begun because of silence. */
    private boolean fleeing;

    private int silentSeconds;

    public Connections(Transport<C> transport, Home home) {
        this.transport = transport;
        this.home = home;
        this.standby = new Standby(this);
    }

    public Home home() {
        return home;
    }

    /**
     * All that there is to know of a device with nothing going on: it has one open connection, to its home, which owes it
     * nothing. {@link #RESTLESS} for any other. A program that plays millions of devices keeps only this between their
     * calls. Any other at rest with the same gateway becomes this one by {@link Home#wake}.
     */
    public long rest() {
        boolean idle = all.size() == 1
                && all.get(0).gateway() == home.gateway()
                && all.get(0).idle()
                && silentSeconds == 0;
        return idle ? home.rest(transport.nanos()) : RESTLESS;
    }

    /** Takes a connection that has long been open. */
    public void adopt(C connection) {
        all.add(connection);
        connection.openFor(this);
    }

    /** Takes one that has long been open for news of the home, which has this name. False if the device has a standby. */
    public boolean adoptStandby(C connection, int homeName) {
        boolean taken = standby.adopt(connection, homeName);
        if (taken) {
            adopt(connection);
        }
        return taken;
    }

    /**
     * Where a new call begins.
     *
     * @param write a hash that is the same whenever this write is sent; 0 for a read
     */
    public Home.Start start(int write) {
        long now = transport.nanos();
        if (leftUnanswered(home.gateway())) {
            home.moveTo(home.another());
        }
        int healed = standby.called();
        Home.Start start = home.start(write, now);
        int drawn = home.draw(now);
        int wanted = healed >= 0 ? healed : drawn;
        if (wanted != home.gateway() && successor == null && !shuns(wanted)) {
            approach(wanted);
        }
        return start;
    }

    /** Whether the fleet has found this gateway unfit, and the device has left it for that. */
    public boolean shuns(int gateway) {
        return standby.shuns(gateway);
    }

    /** Whether this gateway cannot be pinged, and has answered nothing for so long that calls should go elsewhere. */
    public boolean leftUnanswered(int gateway) {
        return unanswered.silent(gateway, transport.nanos());
    }

    /** A connection that has room, and is open or being dialed. */
    public C to(int gateway) {
        for (int i = 0; i < all.size(); i++) {
            C connection = all.get(i);
            if (connection.gateway() == gateway && !connection.retired() && connection.hasRoom()) {
                return connection;
            }
        }
        return dial(gateway);
    }

    /** For a call that any gateway would do for. It goes home if that needs no dial, and else makes its choice the home. */
    public C toAny(int choice) {
        if (leftUnanswered(home.gateway())
                || all.stream()
                        .noneMatch(each -> each.gateway() == home.gateway() && !each.retired() && each.hasRoom())) {
            home.moveTo(standby.refugeOr(choice));
        }
        return to(home.gateway());
    }

    void dialed(Connection connection, Dial how) {
        if (how != Dial.OPENED) {
            forget(connection);
            if (connection.gateway() == home.gateway() && !connection.retired()) {
                home.moveTo(home.another());
            }
        } else if (connection.equals(successor)) {
            moveTo(connection);
        } else {
            recovered(connection);
            standby.review();
        }
    }

    void heard(Connection connection) {
        unanswered.clear(connection.gateway());
        standby.heard(connection);
        if (connection.equals(successor) && connection.usable()) {
            moveTo(connection);
        }
    }

    void told(Connection by, int unfitName) {
        standby.told(by, unfitName);
        Connection overtaken = successor;
        if (overtaken != null && (fleeing ? by.gateway() == home.gateway() : shuns(overtaken.gateway()))) {
            giveUpSuccessor(overtaken);
        }
        // While it is away it has no standby. So it returns at once if that takes no dial.
        int healed = standby.healed();
        if (healed >= 0 && successor == null && openTo(healed) != null) {
            approach(healed);
        }
    }

    private void moveTo(Connection next) {
        successor = null;
        silentSeconds = 0;
        unanswered.clear(next.gateway());
        standby.moved(next, fleeing ? null : openTo(home.gateway()));
        home.moveTo(next.gateway());
        List.copyOf(all).stream()
                .filter(other -> !other.equals(next) && !standby.holds(other))
                .forEach(Connection::retire);
        standby.review();
    }

    /** Null if a request could not leave for that gateway now. */
    @Nullable
    Connection openTo(int gateway) {
        for (int i = 0; i < all.size(); i++) {
            if (all.get(i).gateway() == gateway && all.get(i).usable()) {
                return all.get(i);
            }
        }
        return null;
    }

    /** A connection that the device has kept needs no handshake, but its peer may have gone without closing it. */
    private void approach(int gateway) {
        Connection kept = openTo(gateway);
        if (kept != null && kept.name() != 0) {
            successor = kept;
            fleeing = false;
            kept.probe();
        } else {
            dialSuccessor(gateway, false);
        }
    }

    /** Told once a second, for as long as somebody waits on it. */
    void fellSilent(Connection connection) {
        if (connection.equals(successor) || connection.gateway() != home.gateway()) {
            connection.retire();
        } else if (successor == null && Integer.bitCount(++silentSeconds) == 1) {
            // The wait after a dial that fails doubles.
            int refuge = standby.refugeOr(home.gateway());
            if (refuge != home.gateway()) {
                approach(refuge);
                fleeing = true;
            } else if (connection.busy() || !standby.justLost() || silentSeconds >= SILENT_SECONDS_AFTER_A_LOSS) {
                dialSuccessor(home.another(), true);
            }
        }
    }

    void recovered(Connection connection) {
        if (connection.gateway() != home.gateway()) {
            return;
        }
        silentSeconds = 0;
        if (successor != null && fleeing) {
            giveUpSuccessor(successor);
        }
    }

    private void giveUpSuccessor(Connection needless) {
        successor = null;
        if (!standby.holds(needless)) {
            needless.retire();
            needless.close();
        }
    }

    boolean isSuccessor(Connection connection) {
        return connection.equals(successor);
    }

    void forget(Connection connection) {
        if (all.removeIf(connection::equals)) {
            standby.lost(connection);
        }
        if (connection.equals(successor)) {
            successor = null;
        }
    }

    private void dialSuccessor(int gateway, boolean forSilence) {
        successor = dial(gateway);
        fleeing = forSilence;
    }

    C dial(int gateway) {
        C connection = transport.dial(gateway);
        all.add(connection);
        connection.belongTo(this);
        return connection;
    }
}

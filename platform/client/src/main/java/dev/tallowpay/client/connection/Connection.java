package dev.tallowpay.client.connection;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.overload.StandbySetting;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One connection to a gateway, and the judgement whether that gateway has fallen silent. A transport extends it, and
 * reports what happens on the wire. A timeout is no reason to give a connection up: a dial costs five calls' packets, and
 * a whole fleet times out together. See journal/devices-keep-their-connections.md.
 */
public abstract class Connection {
    /** Longer than a stall of 10 s and its queue, so that those cause no packet at all. */
    public static final long PING_AFTER_NANOS = TimeUnit.SECONDS.toNanos(12);

    public static final long PING_WITHIN_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A lossy link has all but surely delivered by then. */
    public static final long SILENT_NANOS = PING_AFTER_NANOS + PING_WITHIN_NANOS;

    /** Until then a request is better off waiting, even if its client has moved. */
    private static final long GIVE_UP_NANOS = TimeUnit.SECONDS.toNanos(15);

    /** The same for an unfit gateway. One that is only slow has answered most calls by then, and retries would take the spare. */
    private static final long SHUNNED_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long LONGEST_DIAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** A caller who has sent so much unheard can afford a PING, and a dial, without waiting for long. */
    private static final int MANY_UNHEARD = 8;

    /** Calls that join a dial later than this would leave it in a bunch. */
    private static final long OUTSET_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    public static final long LOOK_NANOS = TimeUnit.SECONDS.toNanos(1);

    private enum State {
        DIALING,
        OPEN,
        ENDED
    }

    private final int gateway;
    private @Nullable Connections<?> owner;
    private List<Consumer<Dial>> waiting = List.of();

    /** The first attempts that have waited for the dial from its outset. They are not in {@link #waiting}. */
    private List<Consumer<Dial>> firsts = List.of();

    private long begunAt;
    private long dialNanos;
    private int name;
    private State state = State.DIALING;
    private boolean retired;
    private boolean watched;
    private int unheard;
    private long unheardSince;
    private boolean pinged;
    private long pingedAt;
    private List<Runnable> deferred = List.of();

    /** Since when the peer has owed something without a break. It owes nothing for a request that was cancelled. */
    private long owedSince;

    protected Connection(int gateway) {
        this.gateway = gateway;
    }

    public final int gateway() {
        return gateway;
    }

    /** Runs at once if the connection is open. Only for one that {@link Connections} has just handed out. */
    public final void whenDialed(Consumer<Dial> then) {
        if (state == State.DIALING) {
            waiting = with(waiting, then);
            sent();
        } else {
            then.accept(Dial.OPENED);
        }
    }

    /** The same, and a call that has met no trouble yet may be told {@link Dial#BYPASSED}. */
    public final void whenDialed(boolean firstAttempt, Consumer<Dial> then) {
        if (firstAttempt && state == State.DIALING && ageNanos() <= OUTSET_NANOS) {
            firsts = with(firsts, then);
            sent();
        } else {
            whenDialed(then);
        }
    }

    /** Whether one more request can go, or wait, here. A dial can end with less room than was hoped for. */
    public final boolean hasRoom() {
        return state != State.ENDED && underWay() + waiting.size() + firsts.size() < capacity();
    }

    /** How many requests it can carry at once: 0 when the peer takes no more, and the best guess while it is dialed. */
    protected abstract int capacity();

    /** How many requests await their answer. */
    protected abstract int underWay();

    /** Asks the peer for any reply. False if the protocol has no way to. */
    protected abstract boolean ping();

    /** Asks the peer for news of the gateway with this name. Only a peer that has given its own is asked. */
    protected void askForNews(int gatewayName) {}

    protected abstract void closeWhenIdle();

    /** Ends the dial or the connection, and with it the requests under way. */
    protected abstract void close();

    protected final boolean dialing() {
        return state == State.DIALING;
    }

    /** Reports the end of the dial. Only the first report counts. */
    protected final void dialed(Dial how) {
        if (state != State.DIALING) {
            return;
        }
        state = how == Dial.OPENED ? State.OPEN : State.ENDED;
        unheard = 0;
        pinged = false;
        dialNanos = ageNanos();
        owner().dialed(this, how);
        List<Consumer<Dial>> first = firsts;
        firsts = List.of();
        List<Consumer<Dial>> waited = waiting;
        waiting = List.of();
        if (how == Dial.TIMED_OUT) {
            new Bypass(owner(), gateway, first).start();
        } else {
            first.forEach(then -> then.accept(how));
        }
        waited.forEach(then -> then.accept(how));
        if (retired && state == State.OPEN) {
            closeWhenIdle();
        }
    }

    /**
     * Puts off a frame that nobody waits for, such as the reset of a request that has timed out, until something else is
     * sent. A packet of its own would make a call that fails cost more than one that is served. A busy caller sends it now.
     */
    protected final void sendLater(Runnable write) {
        deferred = with(deferred, write);
        if (deferred.size() + underWay() >= MANY_UNHEARD) {
            sendDeferred();
        }
    }

    /** Reports that a request is about to leave. */
    protected final void sent() {
        sendDeferred();
        long now = owner().transport.nanos();
        owedSince = unheard == 0 || !watched ? now : owedSince;
        unheardSince = unheard++ == 0 ? now : unheardSince;
        watch();
    }

    /** Reports, beside {@link #sent}, that the protocol has no PING: nothing but an answer shows that the peer is alive. */
    protected final void onlyAnAnswerTells() {
        owner().unanswered.sent(gateway, owner().transport.nanos());
    }

    /** Reports that a question for room has left, which does as well as a PING. */
    protected final void asked() {
        sent();
        pingedAt = pinged ? pingedAt : owner().transport.nanos();
        pinged = true;
    }

    /** Reports the peer's HTTP/2 settings. The first come before the end of the dial. */
    protected final void heardSettings(Map<Character, Long> settings) {
        name = settings.getOrDefault(StandbySetting.NAME, (long) name).intValue();
        Long unfit = settings.get(StandbySetting.UNFIT);
        if (unfit != null) {
            owner().told(this, unfit.intValue());
        }
    }

    /** Whether it is to stay open while it is idle. */
    protected final boolean standsBy() {
        return owner().standby.holds(this);
    }

    /** Reports any frame from the peer. */
    protected final void heard() {
        owner().heard(this);
        unheard = 0;
        if (pinged) {
            pinged = false;
            owner().recovered(this);
        }
    }

    /** Reports that a connection which had opened is closed. */
    protected final void ended() {
        state = State.ENDED;
        owner().forget(this);
    }

    final void belongTo(Connections<?> connections) {
        owner = connections;
        begunAt = connections.transport.nanos();
        sent();
    }

    final void openFor(Connections<?> connections) {
        owner = connections;
        begunAt = connections.transport.nanos() - LONGEST_DIAL_NANOS;
        state = State.OPEN;
    }

    /** 0 if the peer has given none. */
    final int name() {
        return name;
    }

    final boolean busy() {
        return unheard >= MANY_UNHEARD;
    }

    /** Whether a request could leave on it now. */
    final boolean usable() {
        return state == State.OPEN && !retired && capacity() > 0;
    }

    /** Whether it is open, and neither end owes the other anything. */
    final boolean idle() {
        return state == State.OPEN && !retired && unheard == 0 && !pinged && deferred.isEmpty() && underWay() == 0;
    }

    /** Whether its opening would move the device, and so must show that the peer is alive. */
    public final boolean movesDevice() {
        return owner().isSuccessor(this);
    }

    final long ageNanos() {
        return owner().transport.nanos() - begunAt;
    }

    /** How long to wait for the reply to a question for room: longer on a link whose dial was slow too. */
    public final long replyWithinNanos() {
        long usual = Welcome.REPLY_WITHIN_NANOS;
        return Math.max(usual, Math.min(dialNanos + usual / 2, 3 * usual));
    }

    /** How long the dial took, which is at least a round trip. */
    public final long dialNanos() {
        return dialNanos;
    }

    final boolean retired() {
        return retired;
    }

    /** It is given up if the peer stays silent. */
    final void probe() {
        asked();
        ping();
    }

    /** It gets no new requests. */
    final void retire() {
        retired = true;
        if (state == State.OPEN) {
            closeWhenIdle();
        }
    }

    private void sendDeferred() {
        if (!deferred.isEmpty()) {
            List<Runnable> writes = deferred;
            deferred = List.of();
            writes.forEach(Runnable::run);
        }
    }

    /** Most connections never need their lists, so an empty one is the shared, unmodifiable one. */
    private static <T> List<T> with(List<T> list, T added) {
        List<T> grown = list.isEmpty() ? new ArrayList<>() : list;
        grown.add(added);
        return grown;
    }

    private void watch() {
        if (!watched) {
            watched = true;
            owner().transport.after(LOOK_NANOS, new Look(this));
        }
    }

    /** No lambda: under the load generator's compiler flags, one that captures is made by a call into the JVM. */
    private record Look(Connection connection) implements Runnable {
        @Override
        public void run() {
            connection.look();
        }
    }

    private void look() {
        watched = false;
        boolean awaited = state == State.DIALING || underWay() > 0;
        if (state == State.ENDED || !(awaited || pinged)) {
            return;
        }
        long now = owner().transport.nanos();
        if (unheard == 0) {
            // Something else was heard, and this answer is still owed.
            unheard = 1;
            unheardSince = now;
            owedSince = now;
        }
        if (owner().shuns(gateway) && now - unheardSince >= SHUNNED_NANOS) {
            close();
            return;
        }
        if (!pinged) {
            if (now - unheardSince >= (unheard < MANY_UNHEARD ? PING_AFTER_NANOS : LOOK_NANOS)) {
                pinged = state == State.DIALING || ping();
                pingedAt = now;
            }
        } else if (now - pingedAt >= PING_WITHIN_NANOS
                && (now - owedSince >= SILENT_NANOS || unheard >= MANY_UNHEARD)) {
            judgeSilent(now - owedSince);
        }
        watch();
    }

    private void judgeSilent(long forNanos) {
        if (retired ? forNanos >= GIVE_UP_NANOS : state == State.DIALING && forNanos >= LONGEST_DIAL_NANOS) {
            close();
        } else if (!retired) {
            owner().fellSilent(this);
        }
    }

    private Connections<?> owner() {
        return requireNonNull(owner);
    }
}

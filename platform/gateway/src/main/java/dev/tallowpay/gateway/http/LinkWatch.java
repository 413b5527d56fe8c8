package dev.tallowpay.gateway.http;

import dev.tallowpay.overload.Clock;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Tells a busy connection that was cut off from one whose caller has nothing to say. When a cut heals, TCP delivers
 * seconds of requests at once, most of them long given up, and they must not count as new.
 *
 * <p>It goes by TCP's acknowledgement of a PING and not by the reply, because many clients do not read an idle
 * connection.
 */
final class LinkWatch {
    /** What the kernel knows of the bytes that we have sent. */
    enum Delivery {
        ACKNOWLEDGED,
        IN_FLIGHT,
        RETRANSMITTING;

        /** What cannot even leave this machine is never in flight. The kernel counts its tries as probes. */
        static Delivery of(long unacknowledged, int retransmits, int probes) {
            if (retransmits > 0 || probes > 0) {
                return RETRANSMITTING;
            }
            return unacknowledged > 0 ? IN_FLIGHT : ACKNOWLEDGED;
        }
    }

    static final Duration PERIOD = Duration.ofMillis(250);

    private static final long PERIOD_NANOS = PERIOD.toNanos();

    /** A busy caller's pause must be told from a cut before it is long enough to count as a silence. */
    private static final Duration FIRST_LOOKS = Duration.ofMillis(25);

    /** A pool turns to its idle connections when the others hang, so one that has been busy is watched for up to 10 s. */
    private static final int REQUESTS_PER_PING = 8;

    private static final int MOST_CREDIT = 40 * REQUESTS_PER_PING;
    private static final int BUSY_CREDIT = MOST_CREDIT / 4;

    /** A shorter gap does not end a row of requests. */
    private static final long REST_NANOS = Duration.ofSeconds(2).toNanos();

    /** A row of requests with so many changes of caller is a server's. A device renews its token too seldom. */
    private static final int SERVERS_CHANGES = 20;

    private final Clock clock;
    private final BiConsumer<Duration, Runnable> timer;
    private final Runnable ping;
    private final Supplier<Delivery> delivery;
    private final LongConsumer onAlive;
    private final BooleanSupplier shared;
    private long requestAt;
    private long inputAt;
    private int credit;
    private int inARow;
    private int changesInARow;

    /** Whether its requests have earned it the watch. Only then does it speak for other callers. */
    private boolean watching;

    private boolean pinged;
    private long pingedAt;
    private boolean reached;
    private boolean cutOff;
    private boolean hurried;
    private int looks;

    /**
     * @param onAlive hears of each moment at which a quiet caller is found to have been reachable
     * @param shared whether the connection carries several callers
     */
    LinkWatch(
            Clock clock,
            BiConsumer<Duration, Runnable> timer,
            Runnable ping,
            Supplier<Delivery> delivery,
            LongConsumer onAlive,
            BooleanSupplier shared) {
        this.shared = shared;
        this.onAlive = onAlive;
        this.clock = clock;
        this.timer = timer;
        this.ping = ping;
        this.delivery = delivery;
        this.requestAt = clock.nanos() - PERIOD_NANOS;
    }

    /** If this input ends a cut, says when the caller was last heard. */
    OptionalLong onInput(long now) {
        OptionalLong lastHeard = cutOff ? OptionalLong.of(inputAt) : OptionalLong.empty();
        cutOff = false;
        inputAt = now;
        return lastHeard;
    }

    /** A device that calls now and then is never watched, so it costs no timer and no packet. */
    void onRequest() {
        boolean rested = inputAt - requestAt >= REST_NANOS;
        inARow = rested ? 1 : Math.min(inARow + 1, BUSY_CREDIT);
        changesInARow = rested ? 0 : Math.min(changesInARow + (shared.getAsBoolean() ? 1 : 0), SERVERS_CHANGES);
        if (!watching) {
            watching = inputAt - requestAt < PERIOD_NANOS;
            if (watching || serverMayCall(inputAt)) {
                lookAfter(PERIOD);
            }
        }
        credit = watching ? Math.min(credit + 1, MOST_CREDIT) : 0;
        requestAt = inputAt;
        pinged = false;
        reached = false;
        if (credit >= BUSY_CREDIT && !hurried) {
            lookAfter(FIRST_LOOKS);
        }
    }

    /** A server does not wait for one answer before it calls again, so it goes on sending into a cut that began in a gap. */
    private boolean serverMayCall(long now) {
        return changesInARow == SERVERS_CHANGES && now - requestAt < REST_NANOS;
    }

    /** Takes the place of any look that is to come. */
    private void lookAfter(Duration wait) {
        hurried = wait.equals(FIRST_LOOKS);
        int turn = ++looks;
        timer.accept(wait, () -> {
            if (turn == looks) {
                look(wait);
            }
        });
    }

    private void look(Duration waited) {
        long now = clock.nanos();
        Delivery state = pinged ? delivery.get() : Delivery.ACKNOWLEDGED;
        cutOff = state == Delivery.RETRANSMITTING;
        boolean quiet = state == Delivery.ACKNOWLEDGED && now - requestAt >= waited.toNanos();
        if (watching && quiet && pinged) {
            reached = true;
            onAlive.accept(pingedAt);
        }
        // A page's few calls are followed by a rest. A PING that is lost in it would date and delay the next call.
        boolean devicesBurst = quiet && !pinged && Math.max(credit, inARow) < BUSY_CREDIT && !shared.getAsBoolean();
        watching &= !cutOff && !devicesBurst && !(quiet && pinged && credit < REQUESTS_PER_PING);
        hurried = false;
        boolean goesOn = watching || (!cutOff && serverMayCall(now));
        if (goesOn && quiet) {
            credit = Math.max(0, credit - REQUESTS_PER_PING);
            ping.run();
            pinged = true;
            pingedAt = now;
        }
        if (goesOn) {
            lookAfter(credit >= BUSY_CREDIT && !reached ? FIRST_LOOKS : PERIOD);
        }
    }
}

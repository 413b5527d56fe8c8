package dev.tallowpay.client;

import dev.tallowpay.client.connection.Connection;
import dev.tallowpay.client.connection.Connections;
import dev.tallowpay.client.connection.Dial;
import dev.tallowpay.client.connection.Home;
import dev.tallowpay.client.connection.Welcome;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.RetryPlan;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One thing that a device wants done, however often it has to ask: which gateway is next, with which
 * headers and when, and what all the attempts amount to. It does no I/O and keeps no clock.
 *
 * <p>A transport sends an attempt to {@link #gateway} at {@link #dueAt}, and reports its end with {@link
 * #answered}, {@link #silent}, {@link #disconnected} or {@link #unsent}. Each of them says whether another attempt is due;
 * if not, {@link #outcome} is the result. While {@link #greetsFirst} says so, what is due is a greeting: a question for room, whose end it
 * reports with {@link #greeted}. Not thread-safe.
 */
public final class Intention {
    /** The {@code code} of a problem that is reported with {@link #refusedUnread}. */
    public static final String UNREAD = "unread";

    /** Just short of TCP's first retransmission. A connection that took longer has waited for something to heal. */
    private static final long LATE_CONNECTION_NANOS = TimeUnit.MILLISECONDS.toNanos(950);

    private static final int MAX_CONNECT_TRIES = 8;

    /** Attempts this new are so few that they can all be sent again without asking for room, beside a full book. */
    private static final long NEWEST_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

    /** Attempts this young are so few that there is soon room for them, unless connections keep closing. */
    private static final long YOUNG_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** The silence whose callers {@link RetryPlan#SILENCE_SPAN} is long enough to spread. */
    private static final double SPANNED_SILENCE_NANOS = 10e9;

    /** Callers with this much patience ask so rarely that they can go on asking. */
    private static final long LONG_PATIENCE_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final boolean write;
    private final int gateways;
    private final long budgetNanos;
    private final int mostSpanShare;

    private long giveUpAt;
    private int gateway;
    private int number = 1;
    private int failedConnects;
    private int goAways;
    private long dueAt;
    private @Nullable String ticket;
    private boolean greetsFirst;
    private boolean wasDisconnected;
    private double lastSpanShare = 1;

    /** Whether a greeting has paced the next attempt, however slow its connection then is. */
    private boolean paced;

    /** Whether the gateway has let an attempt or a greeting time out, and said nothing since. */
    private boolean unheard;

    private long unheardSince;

    /** When to send if the greeting cannot tell whether there is room: the same draw, on the span that needs no asking. */
    private long unaskedAt;

    private Outcome outcome = Outcome.REFUSED;

    /**
     * @param write whether the request changes anything, so that silence leaves its outcome unknown
     * @param gateways how many gateways the device knows
     * @param home the index of the one to try first
     * @param budgetNanos each attempt's time budget
     * @param patienceNanos how long from {@code now} the caller will wait for a result
     */
    public Intention(boolean write, int gateways, int home, long now, long budgetNanos, long patienceNanos) {
        this.write = write;
        this.gateways = gateways;
        this.gateway = home;
        this.budgetNanos = budgetNanos;
        this.dueAt = now;
        this.mostSpanShare = patienceNanos < LONG_PATIENCE_NANOS ? 4 : 1;
        this.giveUpAt = now + Math.min(patienceNanos, Deadline.LONGEST_NANOS);
    }

    public int gateway() {
        return gateway;
    }

    /** The connection for what is due. A call that returns without a booking takes the one that its device has, if any. */
    public <C extends Connection> C connection(Connections<C> connections) {
        if (unheard && connections.leftUnanswered(gateway)) {
            gateway = (gateway + 1) % gateways;
            unheard = false;
        }
        boolean anywhere = connections.shuns(gateway)
                || greetsFirst
                || failedConnects > 0
                || (wasDisconnected && !paced && ticket == null);
        C connection = anywhere ? connections.toAny(gateway) : connections.to(gateway);
        gateway = connection.gateway();
        return connection;
    }

    /** When to send the next attempt. A booked one must not be early. */
    public long dueAt() {
        return dueAt;
    }

    /** The {@code Attempt} header. */
    public int number() {
        return number;
    }

    /** The {@code Deadline-Ms} header of an attempt that is sent now. */
    public long deadlineMillis(long now) {
        return Math.min(TimeUnit.NANOSECONDS.toMillis(budgetNanos), patienceMillis(now));
    }

    /** The {@code Patience-Ms} header of an attempt that is sent now. */
    public long patienceMillis(long now) {
        return Math.max(1, TimeUnit.NANOSECONDS.toMillis(giveUpAt - now));
    }

    /** How much longer the caller will wait. No step of the transport may take longer. */
    public long patienceNanos(long now) {
        return Math.max(0, giveUpAt - now);
    }

    /** The {@code Retry-Ticket} header, if this attempt is booked. */
    public @Nullable String ticket() {
        return ticket;
    }

    /** How long to wait for the answer to an attempt that is sent now before reporting {@link #silent}. */
    public long timeoutNanos(long now) {
        return TimeUnit.MILLISECONDS.toNanos(deadlineMillis(now)) + RetryPlan.ANSWER_GRACE.toNanos();
    }

    /**
     * The attempt got an HTTP answer.
     *
     * @param answer as read by {@link Outcome#of}
     * @param retryAfterMillis the {@code Retry-After-Ms} header, or 0
     * @param booked the {@code Retry-Ticket} header
     * @return whether another attempt is due
     */
    public boolean answered(Outcome answer, long retryAfterMillis, @Nullable String booked, long now) {
        fold(answer);
        if (answer.settled()) {
            return false;
        }
        // Only the gateway that made the booking can honour it.
        long hintNanos = TimeUnit.MILLISECONDS.toNanos(retryAfterMillis);
        return again(RetryPlan.afterHint(booked != null, hintNanos, giveUpAt - now), booked, now);
    }

    /**
     * The attempt was sent, at least in part, and then timed out. The device cannot tell one silent gateway from a silent
     * fleet, so it stays, and asks for room at a random moment.
     *
     * @return whether a greeting is due
     */
    public boolean silent(long now, RandomGenerator random) {
        doubt();
        number++;
        unheard = true;
        unheardSince = now - Math.min(budgetNanos, Connection.PING_AFTER_NANOS);
        return greetLater(1, now, random);
    }

    /**
     * The attempt was sent, at least in part, and then its connection closed. That catches only the calls of that moment,
     * so the device goes to another gateway: within a few times the age of a young attempt, or else at once. All but the
     * newest ask for room. If it happens again, it counts as silence.
     *
     * @param ageNanos how long the attempt had been under way, which tells how many others were caught with it
     * @return whether an attempt or a greeting is due
     */
    public boolean disconnected(long ageNanos, long now, RandomGenerator random) {
        if (wasDisconnected) {
            doubt();
            moveOn(random);
            return lockedOut(now, random);
        }
        wasDisconnected = true;
        doubt();
        moveOn(random);
        number++;
        boolean young = ageNanos <= YOUNG_NANOS;
        greetsFirst = ageNanos > NEWEST_NANOS;
        ticket = null;
        failedConnects = 0;
        lastSpanShare = young && greetsFirst ? 4 * ageNanos / SPANNED_SILENCE_NANOS : oneGatewaysShare();
        long patience = patienceNanos(now);
        unaskedAt = now
                + RetryPlan.afterSilence(Math.max(1, ageNanos) / SPANNED_SILENCE_NANOS, patience, random)
                        .orElse(patience);
        dueAt = young ? unaskedAt : now;
        return giveUpAt - dueAt > 0;
    }

    /**
     * The attempt was refused with the code {@link #UNREAD}. Its gateway had been silent or far behind, and booked no
     * return, so the caller returns as those do who timed out, but is in no doubt about this attempt.
     *
     * @return whether another attempt is due
     */
    public boolean refusedUnread(long retryAfterMillis, long now, RandomGenerator random) {
        number++;
        return greetLater(1, now + TimeUnit.MILLISECONDS.toNanos(retryAfterMillis), random);
    }

    /** Whether the device has met silence, and must ask {@link #gateway} for room before it sends again. */
    public boolean greetsFirst() {
        return greetsFirst;
    }

    /**
     * The greeting has ended. It was no attempt.
     *
     * @return whether an attempt or another greeting is due
     */
    public boolean greeted(Welcome welcome, long now, RandomGenerator random) {
        if (welcome == Welcome.NONE) {
            return stillSilent(now, random);
        }
        unheard = false;
        if (welcome == Welcome.CLOSED) {
            moveOn(random);
        }
        if (welcome == Welcome.NO_ROOM || welcome == Welcome.CLOSED) {
            return greetLater(Math.min(mostSpanShare, 2 * lastSpanShare), now, random);
        }
        greetsFirst = false;
        paced = true;
        dueAt = welcome == Welcome.ROOM || unaskedAt - now < 0 ? now : unaskedAt;
        return RetryPlan.worthSending(giveUpAt - dueAt);
    }

    private boolean stillSilent(long now, RandomGenerator random) {
        unheardSince = unheard ? unheardSince : now - Welcome.REPLY_WITHIN_NANOS;
        unheard = true;
        if (now - unheardSince >= Connection.SILENT_NANOS) {
            moveOn(random);
        }
        // Unlike a refusal of room, this is no sign that there are too many, so the moment falls within the patience.
        return greetLater(Math.min(RetryPlan.shareWithin(giveUpAt - now), 2 * lastSpanShare), now, random);
    }

    private boolean greetLater(double spanShare, long now, RandomGenerator random) {
        double asking = RetryPlan.askingSpanShare(giveUpAt - now);
        // A question costs the packets of a call. So after each no, the least span doubles, and fewer ask again.
        double share = Math.max(Math.min(1, spanShare) * asking, spanShare * RetryPlan.askingSpanShare(0));
        OptionalLong wait = RetryPlan.afterSilence(share, giveUpAt - now, random);
        greetsFirst = true;
        lastSpanShare = spanShare;
        ticket = null;
        failedConnects = 0;
        dueAt = now + wait.orElse(0);
        unaskedAt = now + (long) (wait.orElse(0) / Math.min(1, asking));
        return wait.isPresent();
    }

    /**
     * The connection was refused, so nothing was sent and this was no attempt.
     *
     * @return whether to try again, usually at once and elsewhere
     */
    public boolean unreachable(long now, RandomGenerator random) {
        ticket = null;
        // The first step is random, so that a dead gateway's callers do not all land on its neighbour.
        gateway = failedConnects == 0 ? Home.another(gateway, gateways, random) : (gateway + 1) % gateways;
        unheard = false;
        if (++failedConnects <= Math.min(gateways, MAX_CONNECT_TRIES)) {
            dueAt = now;
            return giveUpAt - now > 0;
        }
        return lockedOut(now, random);
    }

    /**
     * The request crossed a GOAWAY, so it was no attempt. A proxy sends one every so many requests, and then takes a new connection.
     *
     * @return whether to try again, usually at once
     */
    boolean unprocessed(long ageNanos, long now, RandomGenerator random) {
        if (++goAways > MAX_CONNECT_TRIES) {
            return lockedOut(now, random);
        }
        if (ageNanos > LATE_CONNECTION_NANOS) {
            // It was held up, perhaps with many others.
            return unsent(Dial.OPENED, ageNanos, now, random);
        }
        dueAt = now;
        return giveUpAt - now > 0;
    }

    /** Whether a connection that took this long to make must not carry the attempt. Report it with {@link #unsent}. */
    public boolean isLate(long connectNanos) {
        return !paced && !greetsFirst && connectNanos > LATE_CONNECTION_NANOS;
    }

    /**
     * The dial failed or was late, so nothing was sent and this was no attempt. All who have waited for a connection may
     * get through together, so they ask for room first, and gateways count their return as a retry. That does not hold
     * for those who have bypassed one silent gateway.
     *
     * @return whether an attempt or a greeting is due
     */
    public boolean unsent(Dial how, long tookNanos, long now, RandomGenerator random) {
        boolean refused = how != Dial.OPENED && how != Dial.TIMED_OUT && tookNanos <= LATE_CONNECTION_NANOS;
        if (refused || how == Dial.BYPASSED) {
            return unreachable(now, random);
        }
        if (greetsFirst) {
            // Trying gateway after gateway would keep seconds' worth of devices knocking.
            return greeted(Welcome.CLOSED, now, random);
        }
        if (how != Dial.OPENED) {
            moveOn(random);
        }
        number++;
        greetsFirst = true;
        lastSpanShare = oneGatewaysShare();
        ticket = null;
        dueAt = now;
        unaskedAt = now;
        return giveUpAt - now > 0;
    }

    /**
     * Every device is locked out, and they must not all be at the door when it opens. Gateways count their return as a
     * retry.
     */
    private boolean lockedOut(long now, RandomGenerator random) {
        number++;
        return greetLater(1, now, random);
    }

    /** All the attempts so far, folded into one result. */
    public Outcome outcome() {
        return outcome;
    }

    /** Keeps the end of the caller's patience out of all plans and headers. */
    void setAside(long nanos) {
        giveUpAt -= nanos;
    }

    /** An earlier call has sent the same request, so even the first attempt is a retry. */
    void repeats() {
        number++;
    }

    /** Some copy of the request has left, and no answer speaks for it. */
    void doubt() {
        fold(write ? Outcome.UNKNOWN : Outcome.REFUSED);
    }

    private void fold(Outcome attempt) {
        // A refusal speaks for its own attempt only, so it cannot clear an earlier doubt.
        if (attempt != Outcome.REFUSED) {
            outcome = attempt;
        }
    }

    private boolean again(OptionalLong wait, @Nullable String booked, long now) {
        if (wait.isEmpty()) {
            return false;
        }
        number++;
        failedConnects = 0;
        paced = false;
        dueAt = now + wait.getAsLong();
        ticket = booked;
        return true;
    }

    private void moveOn(RandomGenerator random) {
        gateway = Home.another(gateway, gateways, random);
        unheard = false;
    }

    /** The part of the span over which the callers of one gateway begin to ask the others. */
    private double oneGatewaysShare() {
        return 0.5 / Math.min(4, gateways);
    }
}

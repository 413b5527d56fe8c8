package dev.tallowpay.client.connection;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The gateway at which a device's calls begin. Not thread-safe.
 *
 * <p>A gateway that is cut off from the tier behind it answers just as all do when that tier stalls. Leaving it in a stall
 * would strand the calls that wait there, since new calls earn their retries. So the device moves only once another
 * gateway has served it. To find out it sends a scout: a call that was to be made anyway, begun elsewhere.
 */
public final class Home {
    /** Drawing a home anew now and then is what gives a restarted gateway its share of callers back. */
    private static final long LEAST_STAY_NANOS = TimeUnit.MINUTES.toNanos(2);

    /** Keeps the handshakes of such moves to about a tenth of a fleet's packets. */
    private static final int LEAST_CALLS = 40;

    /** The problems of a gateway that gets no answers from behind. Those of overload are not among them. */
    private static final Set<String> UNANSWERED = Set.of("stalled", "unavailable", "expired");

    /** More than one, or after a long stall most devices would shake hands with a new gateway. */
    private static final int FAILURES_PER_SCOUT = 2;

    private static final long SCOUT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** When a stall ends, every gateway serves again within this time of the first. */
    private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A client with more failed writes than this has too few scouts among its calls to matter. */
    private static final int MOST_WRITES = 1_000;

    /** How {@link #rest} packs its fields, from the lowest bit. The rest is the time of the next draw, to 17 ms. */
    private static final int CALLS_SHIFT = 15;

    private static final int FAILURES_SHIFT = 21;
    private static final long FAILING = 1 << 23;
    private static final long DRAW_AT = -1L << 24;

    /**
     * Where a call begins.
     *
     * @param repeat whether another gateway has turned this write away, which this one may not have been told
     */
    public record Start(int gateway, boolean repeat) {}

    private final int gateways;
    private final RandomGenerator random;
    private final IntSupplier anyGateway;

    /** The hashes of the writes that have failed here since the last call was served. */
    private @Nullable Set<Integer> failedWrites;

    private int gateway;
    private long drawAt;
    private int callsToDraw;
    private boolean failing;
    private int failures;
    private long scoutAt;
    private int refuge = -1;
    private long leaveAt;

    public Home(int gateways, RandomGenerator random, long now) {
        this(gateways, random, () -> random.nextInt(gateways), now);
    }

    /**
     * The first stay is a random part of a whole one, so that devices which start together do not move together.
     *
     * @param anyGateway draws a home. Over all devices, each gateway must be equally likely
     */
    public Home(int gateways, RandomGenerator random, IntSupplier anyGateway, long now) {
        this.gateways = gateways;
        this.random = random;
        this.anyGateway = anyGateway;
        this.gateway = anyGateway.getAsInt();
        double part = random.nextDouble();
        this.drawAt = now + (long) (part * LEAST_STAY_NANOS);
        this.callsToDraw = (int) (part * LEAST_CALLS);
        this.scoutAt = now;
    }

    /** The home of a device for which {@link Connections#rest} has returned this. */
    public static int gatewayOf(long rest) {
        return field(rest, 0, CALLS_SHIFT);
    }

    /** Becomes the home for which {@link #rest} has returned this. It must be at rest itself. */
    public void wake(long rest) {
        gateway = gatewayOf(rest);
        callsToDraw = field(rest, CALLS_SHIFT, FAILURES_SHIFT) - 2;
        failures = field(rest, FAILURES_SHIFT, FAILURES_SHIFT + 2);
        failing = (rest & FAILING) != 0;
        drawAt = rest & DRAW_AT;
    }

    private static int field(long rest, int from, int to) {
        return (int) (rest >>> from) & ((1 << (to - from)) - 1);
    }

    /** All that it knows, or {@link Connections#RESTLESS} while it is scouting. The count of calls is stored as 1 or more. */
    public long rest(long now) {
        if (refuge >= 0 || failedWrites != null || now - scoutAt < 0 || gateway >= 1 << CALLS_SHIFT) {
            return Connections.RESTLESS;
        }
        return (drawAt & DRAW_AT)
                | (failing ? FAILING : 0)
                | ((long) Math.min(failures, FAILURES_PER_SCOUT) << FAILURES_SHIFT)
                | ((callsToDraw + 2L) << CALLS_SHIFT)
                | gateway;
    }

    /** Any gateway but this one, unless it is the only one. */
    public static int another(int gateway, int gateways, RandomGenerator random) {
        return gateways == 1 ? 0 : (gateway + 1 + random.nextInt(gateways - 1)) % gateways;
    }

    public int gateway() {
        return gateway;
    }

    /** A call has ended with an answer that came from the store or the pricing tier. */
    public void served(int by, long now) {
        if (by == gateway) {
            moveTo(by);
        } else if (failing && refuge < 0) {
            refuge = by;
            leaveAt = now + GRACE_NANOS;
        }
    }

    /**
     * A call has ended, with no retry to come, in a problem of this code.
     *
     * @param write as for {@link Connections#start}
     */
    public void failed(int at, int write, String code) {
        if (at == gateway && UNANSWERED.contains(code)) {
            failing = true;
            failures++;
            if (write != 0) {
                failedWrites = failedWrites == null ? new HashSet<>() : failedWrites;
                if (failedWrites.size() < MOST_WRITES) {
                    failedWrites.add(write);
                }
            }
        }
    }

    Start start(int write, long now) {
        if (refuge >= 0 && now - leaveAt >= 0) {
            moveTo(refuge);
        }
        if (failures < FAILURES_PER_SCOUT || now - scoutAt < 0) {
            return new Start(gateway, false);
        }
        failures = 0;
        scoutAt = now + SCOUT_INTERVAL_NANOS;
        int other = another();
        return new Start(other, other != gateway && failedWrites != null && failedWrites.contains(write));
    }

    /** Counts a call, and returns where the device should be: its home, until the stay is over. */
    int draw(long now) {
        callsToDraw = Math.max(-1, callsToDraw - 1);
        if (callsToDraw >= 0 || now - drawAt < 0) {
            return gateway;
        }
        callsToDraw = LEAST_CALLS;
        drawAt = now + LEAST_STAY_NANOS;
        return anyGateway.getAsInt();
    }

    int another() {
        return another(gateway, gateways, random);
    }

    void moveTo(int chosen) {
        gateway = chosen;
        failing = false;
        failures = 0;
        refuge = -1;
        failedWrites = null;
    }
}

package dev.tallowpay.rpc;

import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * The {@link Loop} on Netty's epoll transport. A wake-up and a write cost far more than the calls
 * they carry, so a loop may let input gather after a busy turn, instead of waking for each packet.
 */
final class TurnLoop implements Loop {
    /** To Netty, this means until there is input or a timer is due. */
    private static final long UNTIL_WOKEN = 0;

    /** A shorter pause would cost more in wake-ups than it saves. */
    private static final long SHORTEST_PAUSE_NANOS = Duration.ofNanos(50_000).toNanos();

    private final RoughClock roughClock = new RoughClock(this);
    private final SharedTimer sharedTimer = new SharedTimer(this);
    private final Thread thread;
    private final ManualIoEventLoop netty;
    private final Gathering gathering;
    private final Beat beat;
    private final boolean givesBeat;
    private final long longestPauseNanos;
    private final Queue<Runnable> endOfTurn = new ArrayDeque<>();
    private long pollAgeLimitNanos;
    private long pausedNanos;
    private long previousPoll = ElapsedClock.SHARED.nanos();
    private double pressure = 1;
    private double machinePressure;
    private int callsInFlight;
    private final Suspensions suspensions = new Suspensions(this, InstantSource.system());
    private final Standstills standstills = new Standstills(this);

    TurnLoop(String name, Duration turnPause) {
        this(name, turnPause, Duration.ZERO, Tier.GATEWAY);
    }

    TurnLoop(String name, Duration turnPause, Duration beatLength, Tier tier) {
        beat = new Beat(beatLength, tier);
        givesBeat = tier == Tier.GATEWAY && beatLength.isPositive();
        // Off the beat a call takes two turns of a gateway, and would wait for both.
        gathering = new Gathering(givesBeat ? beatLength.dividedBy(2) : turnPause);
        longestPauseNanos = givesBeat ? beatLength.toNanos() : gathering.longestNanos();
        // Netty keeps its pools of buffers and other objects only for threads of this class.
        thread = new FastThreadLocalThread(this::run, name);
        thread.setDaemon(false);
        netty = new ManualIoEventLoop(thread, KeptInEpoll.factory());
    }

    /** The part of a frame's wait that was spent behind other work. The pause between turns does not grow with overload. */
    long queuedPartOf(long waitedNanos) {
        return Math.max(0, waitedNanos - Math.max(longestPauseNanos, pausedNanos));
    }

    /** So many more calls of this node await their replies, or fewer. */
    void countCalls(int change) {
        callsInFlight += change;
    }

    void start() {
        thread.start();
    }

    /** Closes every channel and ends the thread. */
    void stop() {
        var stopped = netty.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        if (!netty.inEventLoop()) {
            stopped.awaitUninterruptibly();
        }
    }

    private void run() {
        Pressure gauge = gathering.isFixed() ? null : new Pressure(CpuTimes::read, nanos());
        while (!netty.isTerminated()) {
            long poll = nanos();
            roughClock.expire();
            int events = runOnce(poll - previousPoll);
            boolean wrote = !endOfTurn.isEmpty();
            for (Runnable action = endOfTurn.poll(); action != null; action = endOfTurn.poll()) {
                runOrReport(action);
            }
            previousPoll = poll;
            if (gauge != null && wrote && gauge.due(poll)) {
                gauge.sample(nanos());
                pressure = gauge.level();
                machinePressure = gauge.ofMachine();
            }
            pausedNanos = pauseAfter(poll, events > 0 && wrote);
            if (pausedNanos > SHORTEST_PAUSE_NANOS) {
                LockSupport.parkNanos(pausedNanos);
            }
        }
    }

    /** A turn that has slept, or has outlasted its time, has no pause left. */
    private long pauseAfter(long poll, boolean busy) {
        long now = nanos();
        if (givesBeat) {
            beat.count(callsInFlight, now);
            if (busy && beat.isKept(now)) {
                return beat.nextAfter(poll) - now;
            }
        }
        long usual = busy ? poll + gathering.nanos(callsInFlight, pressure) - now : 0;
        return Math.max(usual, beat.takeNanosToWait(now));
    }

    /** After a long sleep, a look that does not wait renews the poll. That is far cheaper than waking twice as often. */
    private int runOnce(long pollAgeNanos) {
        if (pollAgeLimitNanos == 0) {
            return netty.run(UNTIL_WOKEN);
        }
        return pollAgeNanos > pollAgeLimitNanos / 2 ? netty.runNow() : netty.run(pollAgeLimitNanos - pollAgeNanos);
    }

    /** Netty would only log a failure. The state that it leaves cannot be trusted, so the process must hear of it. */
    void report(Throwable bug) {
        thread.getUncaughtExceptionHandler().uncaughtException(thread, bug);
    }

    private void runOrReport(Runnable task) {
        roughClock.expire();
        try {
            task.run();
        } catch (RuntimeException | Error bug) {
            report(bug);
        }
    }

    @Override
    public long nanos() {
        return ElapsedClock.SHARED.nanos();
    }

    @Override
    public RoughClock roughClock() {
        return roughClock;
    }

    @Override
    public long renewClock() {
        return roughClock.nanosWithin(System.currentTimeMillis());
    }

    @Override
    public boolean missedTimeSince(long instant) {
        return suspensions.anySince(instant) || standstills.anySince(instant);
    }

    Standstills standstills() {
        return standstills;
    }

    @Override
    public void execute(Runnable task) {
        if (!netty.isShuttingDown()) {
            netty.execute(() -> runOrReport(task));
        }
    }

    @Override
    public void after(Duration delay, Runnable task) {
        var _ = schedule(delay, task);
    }

    /** Like {@link #after}, for a task that may be called off. */
    Future<?> schedule(Duration delay, Runnable task) {
        return netty.schedule(() -> runOrReport(task), delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    public void every(Duration period, Runnable task) {
        Runnable reported = () -> runOrReport(task);
        if (SharedTimer.fits(period)) {
            execute(() -> sharedTimer.add(period, reported));
        } else {
            netty.scheduleWithFixedDelay(reported, period.toNanos(), period.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    @Override
    public void atEndOfTurn(Runnable action) {
        endOfTurn.add(action);
    }

    @Override
    public Beat beat() {
        return beat;
    }

    @Override
    public double pressure() {
        return pressure;
    }

    @Override
    public double machinePressure() {
        return machinePressure;
    }

    @Override
    public long previousPoll() {
        return previousPoll;
    }

    @Override
    public void limitPollAge(Duration longest) {
        pollAgeLimitNanos = longest.toNanos();
    }

    @Override
    public EventLoop netty() {
        return netty;
    }
}

package dev.tallowpay.overload.admission;

import dev.tallowpay.overload.Arrival;
import dev.tallowpay.overload.Claim;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.Hint;
import dev.tallowpay.overload.RefusedKeys;
import dev.tallowpay.overload.RetryBudget;
import dev.tallowpay.overload.TicketOffice;
import dev.tallowpay.overload.admission.AdmissionSettings.CatchUp;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One controller in virtual time, which passes in milliseconds. */
final class Server {
    static final long MILLI = 1_000_000;

    /** Why the service refuses a call to a shard just now; null if it answers. */
    IntFunction<@Nullable Reason> service = shard -> null;

    // When the server reads what is sent at a time, when that reaches the last service, and when that answers.
    IntUnaryOperator readAt = time -> time;
    IntUnaryOperator landsAt = time -> time;
    IntUnaryOperator answersAt = time -> time;

    /** Whether its ticks are left out. */
    boolean frozen;

    AdmissionController controller;

    /** How often it has asked a request for its age, or whether its caller has gone. */
    long looks;

    private final CatchUp catchUp;
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Integer, List<Runnable>> tasks = new HashMap<>();
    private final int[] served = new int[260_000];
    private byte[] report = {};
    private int reportedAt;
    private int now;

    Server() {
        this(CatchUp.PACED);
    }

    Server(CatchUp catchUp) {
        this.catchUp = catchUp;
        controller = start();
    }

    private AdmissionController start() {
        return new AdmissionController(
                new AdmissionSettings(2, 0, RetryBudget.MAX_SHARE, 1 << 28, catchUp),
                new RefusedKeys(1 << 18, this::nanos),
                new TicketOffice(this::nanos, new byte[32], 0),
                this::nanos,
                random);
    }

    /** Replaces the process by one that finds its last report. */
    void restart() {
        controller = start();
        controller.restore(ByteBuffer.wrap(report), Duration.ofMillis(now - reportedAt));
    }

    long nanos() {
        return now * MILLI;
    }

    void at(int millis, Runnable task) {
        tasks.computeIfAbsent(millis, time -> new ArrayList<>()).add(task);
    }

    void runUntil(int millis) {
        for (; now < millis; now++) {
            if (now % 100 == 99 && !frozen) {
                report = controller.tick();
                reportedAt = now;
            }
            tasks.getOrDefault(now, List.of()).forEach(Runnable::run);
            tasks.remove(now);
            controller.pump();
        }
    }

    /** Every shard's path is closed for that time. */
    void stall(int fromMillis, int toMillis) {
        service = shard -> now >= fromMillis && now < toMillis ? Reason.STALLED : null;
    }

    /** Evenly spaced requests: marked writes with deadlines of 2 s, unless {@code manner} changes that. */
    List<Caller> traffic(int perSecond, int fromMillis, int toMillis, Consumer<Caller> manner) {
        List<Caller> callers = new ArrayList<>();
        for (long i = 0; i < (long) perSecond * (toMillis - fromMillis) / 1000; i++) {
            var caller = new Caller();
            manner.accept(caller);
            callers.add(caller);
            int sentAt = fromMillis + (int) (i * 1000 / perSecond);
            caller.unreadMillis += readAt.applyAsInt(sentAt) - sentAt;
            at(readAt.applyAsInt(sentAt), caller::send);
        }
        return callers;
    }

    /**
     * Requests at random moments, of which none is repeated. Times are in seconds.
     *
     * @param arrivesAt when what is sent at a time comes; negative for never
     */
    List<Caller> randomTraffic(
            DoubleUnaryOperator perSecond, DoubleUnaryOperator arrivesAt, int seconds, SplittableRandom chance) {
        List<Caller> callers = new ArrayList<>();
        for (double time = 0; time < seconds; time += chance.nextExponential() / perSecond.applyAsDouble(time)) {
            double arrival = arrivesAt.applyAsDouble(time);
            if (arrival >= 0) {
                var caller = new Caller();
                caller.returnsMillis = -1;
                callers.add(caller);
                at((int) (1000 * arrival), caller::send);
            }
        }
        return callers;
    }

    int served(int fromMillis, int toMillis) {
        return IntStream.range(fromMillis, toMillis).map(time -> served[time]).sum();
    }

    /** The most calls that were served in any second so far. */
    int busiestSecond() {
        return IntStream.range(0, now / 100)
                .map(step -> served(100 * step, 100 * step + 1000))
                .max()
                .orElseThrow();
    }

    /** One request, however often it is sent. */
    final class Caller {
        final long key = random.nextLong();
        boolean marked = true;
        boolean keyed = true;
        boolean close;
        boolean canWait = true;
        boolean hungUp;
        boolean dated;

        /** How much earlier than it began it is dated. */
        int backdatedMillis;

        long owner;
        int kind;
        int shard;
        int deadlineMillis = 2_000;
        int unreadMillis;
        long tenant = random.nextLong();

        /** It returns so long after a refusal; if 0, when told, provided that it got a ticket; if negative, never. */
        int returnsMillis;

        /** Until then it cannot be authenticated. */
        int knownFromMillis;

        int attempts;
        int beganAt = -1;
        int servedAt = -1;
        int slowestRefusalMillis;

        @Nullable
        Hint hint;

        @Nullable
        Reason reason;

        @Override
        public String toString() {
            return "began at " + beganAt + ", " + attempts + " attempts, last refused as " + reason;
        }

        boolean served() {
            return servedAt >= 0;
        }

        boolean servedFirstTime() {
            return served() && attempts == 1;
        }

        int waitedMillis() {
            return servedAt - beganAt;
        }

        void send() {
            beganAt = beganAt < 0 ? now : beganAt;
            attempts++;
            long arrivedAt = nanos() - unreadMillis * MILLI;
            unreadMillis = 0;
            var head = new Head(
                    key,
                    owner,
                    kind,
                    shard,
                    keyed && !close,
                    close,
                    marked ? attempts : 0,
                    marked ? (beganAt + 30_000 - now) * MILLI : 0,
                    marked && hint != null ? hint.ticket() : null,
                    arrivedAt,
                    new Deadline(arrivedAt + deadlineMillis * MILLI),
                    dated ? arrivedAt - (beganAt - backdatedMillis) * MILLI : Arrival.UNDATED,
                    () -> looks++,
                    () -> shard);
            if (now < knownFromMillis) {
                long wait = (knownFromMillis - now) * MILLI;
                hint = controller
                        .defer(head, wait)
                        .orElseGet(() -> new Hint(wait + random.nextInt(1000, 2000) * MILLI, null));
                at(now + (int) (hint.retryAfterNanos() / MILLI) + 1, this::send);
            } else {
                controller.submit(new Call(this, head, now));
            }
        }
    }

    private record Head(
            long intention,
            long caller,
            int kind,
            int shard,
            boolean keyed,
            boolean endsDoubt,
            int number,
            long patienceNanos,
            @Nullable String ticket,
            long arrivedAt,
            Deadline deadline,
            long ageNanos,
            Runnable looked,
            IntSupplier holder)
            implements Arrival {
        @Override
        public int shardNow() {
            return holder.getAsInt();
        }

        @Override
        public long arrivedAt() {
            looked.run();
            return arrivedAt;
        }
    }

    private final class Call implements Job {
        private final Caller caller;
        private final Head head;
        private final int sentAt;

        Call(Caller caller, Head head, int sentAt) {
            this.caller = caller;
            this.head = head;
            this.sentAt = sentAt;
        }

        @Override
        public Arrival arrival() {
            return head;
        }

        @Override
        public Claim claim() {
            return new Claim(caller.key, caller.tenant, 1);
        }

        @Override
        public boolean canWait() {
            return caller.canWait;
        }

        @Override
        public int bytes() {
            return 100;
        }

        @Override
        public boolean cancelled() {
            looks++;
            return caller.hungUp;
        }

        @Override
        public void send(Send send) {
            Reason reason = service.apply(head.shard);
            if (reason == null) {
                int lands = landsAt.applyAsInt(now);
                served[lands]++;
                caller.servedAt = lands;
                Runnable answer = () -> send.answered(lands * MILLI, false);
                if (answersAt.applyAsInt(lands) == now) {
                    answer.run();
                } else {
                    at(answersAt.applyAsInt(lands), answer);
                }
            } else {
                send.refused(reason, false);
            }
        }

        @Override
        public void refuse(Reason reason, Hint hint) {
            caller.reason = reason;
            caller.hint = hint;
            caller.slowestRefusalMillis = Math.max(caller.slowestRefusalMillis, now - sentAt);
            int told = hint.ticket() != null || caller.close ? (int) (hint.retryAfterNanos() / MILLI) + 1 : -1;
            int wait = caller.returnsMillis == 0 ? told : caller.returnsMillis;
            if (wait > 0 && now + wait < caller.beganAt + 30_000) {
                at(now + wait, caller::send);
            }
        }
    }
}

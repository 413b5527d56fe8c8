package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.EdgeBench.SECOND;

import dev.tallowpay.client.Intention;
import dev.tallowpay.client.Outcome;
import dev.tallowpay.client.connection.Welcome;
import dev.tallowpay.gateway.admission.Mishap.Kind;
import dev.tallowpay.gateway.http.Cancellation;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.Trickle;
import dev.tallowpay.overload.admission.AdmissionSettings.CatchUp;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Trace;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A drill in virtual time: callers of several manners, a faulty link, real edges with real limits, and a {@link Backend} at
 * 70% of its capacity. A {@link Scorecard} judges it. Gateways take no CPU time, so nothing is refused unread.
 */
final class SimulatedDrill {
    /** How a caller behaves. All have 30 s of patience. */
    enum Manner {
        /** Our client, with deadlines of 2 s. */
        BRIEF,
        /** Our client, with its default deadline of 21 s. */
        WAITING,
        /** Marks nothing, and obeys {@code Retry-After} three times. */
        STOCK,
        /** Marks nothing, and returns every second. */
        RUDE,
        /** Marks nothing, and returns after 1, 2, 4 and 8 s. */
        BLIND;

        boolean ours() {
            return this == BRIEF || this == WAITING;
        }
    }

    /** Each request draws one of the manners and one of the flows. */
    record Plan(int gateways, int perSecond, List<Manner> manners, List<Mishap> mishaps, List<Flow> flows) {
        Plan(int gateways, int perSecond, List<Manner> manners, List<Mishap> mishaps) {
            this(gateways, perSecond, manners, mishaps, List.of(Flow.PAYMENT));
        }

        @Override
        public String toString() {
            return "%s a second at %s, %s, %s"
                    .formatted(perSecond, gateways, manners.size() == 1 ? manners.getFirst() : "MIXED", mishaps);
        }
    }

    /** Faults start no sooner. */
    static final int CALM_S = 15;

    private static final int SHARDS = 10;
    private static final long MILLI = SECOND / 1000;
    private static final long PATIENCE = 30 * SECOND;
    private static final long SHORT_DEADLINE = 2 * SECOND;
    private static final byte[] BODY = {};

    private final Plan plan;
    private final SplittableRandom random;

    /** Apart from the other, so that both designs meet the same arrivals. */
    private final SplittableRandom arrivals;

    private final EdgeBench bench;
    private final Backend backend;
    private final Scorecard score;
    private Dating dating = Dating.NOBODY;
    private @Nullable Trickle slowShard;
    private double linkShare = 1;
    private DoubleUnaryOperator shape = _ -> 1;

    SimulatedDrill(Plan plan, CatchUp catchUp, long seed) {
        this(plan, catchUp, seed, Math.max(1000, plan.perSecond) / 0.7);
    }

    /** @param capacity the calls a second that the backend can carry */
    SimulatedDrill(Plan plan, CatchUp catchUp, long seed, double capacity) {
        this.plan = plan;
        arrivals = new SplittableRandom(seed);
        random = arrivals.split();
        bench = new EdgeBench(plan.gateways, SHARDS, catchUp);
        backend = new Backend(bench, SHARDS, capacity);
        backend.timesLandings = true;
        score = new Scorecard(
                plan.mishaps.stream().mapToLong(Mishap::from).min().orElseThrow(),
                plan.mishaps.stream()
                        .mapToLong(each -> each.to(each.gateways() - 1))
                        .max()
                        .orElseThrow());
    }

    SimulatedDrill dated(Dating how) {
        dating = how;
        return this;
    }

    /** Faults of the link hit only this share of the callers. */
    SimulatedDrill onLinkOf(double share) {
        linkShare = share;
        return this;
    }

    /** The first shard takes only so many calls a second, and refuses the others. */
    SimulatedDrill withSlowShard(double perSecond) {
        slowShard = new Trickle(perSecond, perSecond / 20, 0);
        return this;
    }

    /** Multiplies the rate, by the second. */
    SimulatedDrill shaped(DoubleUnaryOperator factor) {
        shape = factor;
        return this;
    }

    Scorecard.Result run() {
        bench.pricing = this::serve;
        bench.guardRoutes();
        plan.mishaps.forEach(this::schedule);
        arrive();
        bench.runUntil(score.until());
        return score.result(backend);
    }

    /** A tier refuses early or not at all. */
    private void serve(Call call, Consumer<Reply> done) {
        boolean early = !call.context().refuseBy().expiredAt(bench.nanos());
        boolean full = call.shard() == 0 && slowShard != null && !slowShard.tryTake(bench.nanos());
        if (early && (full || (active(Kind.BROWNOUT, 0, bench.nanos()) != null && random.nextBoolean()))) {
            call.context().feedback().sentOn();
            backend.sent.count(bench.nanos());
            bench.at(bench.nanos() + 2 * MILLI, () -> done.accept(new Reply.Refused(Cause.OVERLOADED)));
        } else {
            backend.call(call, done);
        }
    }

    private void schedule(Mishap mishap) {
        if (mishap.kind() == Kind.STALL) {
            backend.freeze(SHARDS, mishap.fromS(), mishap.toS());
        }
        for (int i = 0; i < mishap.gateways(); i++) {
            int gateway = i;
            switch (mishap.kind()) {
                case FREEZE -> during(mishap, i, () -> bench.pause(gateway), () -> bench.resume(gateway));
                case CRASH -> during(mishap, i, () -> bench.pause(gateway), () -> bench.start(gateway));
                case STOP -> {
                    bench.at(mishap.from(), () -> bench.edge(gateway).leaving());
                    bench.at(mishap.to(gateway) - SECOND / 2, () -> bench.start(gateway));
                }
                default -> {}
            }
        }
    }

    private void during(Mishap mishap, int gateway, Runnable begin, Runnable end) {
        bench.at(mishap.from(), begin);
        bench.at(mishap.to(gateway), end);
    }

    private void arrive() {
        long now = bench.nanos();
        double rate = plan.perSecond
                * (active(Kind.OVERLOAD, 0, now) == null ? 1 : 3)
                * shape.applyAsDouble((double) now / SECOND);
        bench.at(now + (long) (arrivals.nextExponential() * SECOND / rate), () -> {
            new Caller(plan.manners.get(arrivals.nextInt(plan.manners.size()))).send();
            arrive();
        });
    }

    private @Nullable Mishap active(Kind kind, int gateway, long at) {
        for (Mishap mishap : plan.mishaps) {
            if (mishap.kind() == kind && mishap.hits(gateway, at)) {
                return mishap;
            }
        }
        return null;
    }

    private static boolean closesPort(Kind kind) {
        return kind == Kind.CRASH || kind == Kind.RESET || kind == Kind.STOP;
    }

    private boolean suffers(int gateway, Predicate<Kind> which) {
        for (Mishap mishap : plan.mishaps) {
            if (mishap.hits(gateway, bench.nanos()) && which.test(mishap.kind())) {
                return true;
            }
        }
        return false;
    }

    private boolean greets(int gateway) {
        return !suffers(gateway, kind -> !kind.behindGateways() && kind != Kind.DELAY);
    }

    /** When a packet that is sent now, either way, has crossed the callers' link. TCP doubles its wait after each loss. */
    private long crossed(int gateway, Caller caller) {
        long now = bench.nanos();
        if (!caller.onFaultyLink()) {
            return now;
        }
        Mishap hold = active(Kind.HOLD, gateway, now);
        Mishap delay = active(Kind.DELAY, gateway, now);
        if (hold != null) {
            return hold.to(gateway);
        }
        if (delay != null) {
            return Math.min(now + 200 * MILLI, delay.to(gateway));
        }
        long at = now;
        for (long wait = 200 * MILLI; active(Kind.DROP, gateway, at) != null; wait *= 2) {
            at += wait;
        }
        return at;
    }

    private void at(long time, Runnable task) {
        if (time <= bench.nanos()) {
            task.run();
        } else {
            bench.at(time, task);
        }
    }

    /** One organic request, however often it is sent. */
    private final class Caller {
        final Manner manner;
        final long key = arrivals.nextLong();
        final long began = bench.nanos();
        final Intention intention;
        final boolean metFault;
        int attempts;

        Caller(Manner manner) {
            this.manner = manner;
            long budget = manner == Manner.WAITING ? 21 * SECOND : SHORT_DEADLINE;
            intention = new Intention(true, plan.gateways, arrivals.nextInt(plan.gateways), began, budget, PATIENCE);
            metFault = suffers(0, _ -> true);
            score.began(began, manner.ours(), metFault);
        }

        boolean onFaultyLink() {
            return Math.floorMod(key >> 24, 1000) < 1000 * linkShare;
        }

        void send() {
            long now = bench.nanos();
            int gateway = manner.ours() ? intention.gateway() : random.nextInt(plan.gateways);
            for (int tried = 1; !manner.ours() && tried < plan.gateways && closed(gateway); tried++) {
                gateway = random.nextInt(plan.gateways);
            }
            if (manner.ours() && intention.greetsFirst()) {
                greet(gateway);
            } else if (!closed(gateway)) {
                attempts++;
                score.attempted(now, manner.ours());
                new Exchange(this, gateway).send();
            } else if (manner.ours()) {
                next(intention.unreachable(now, random));
            } else {
                attempts++;
                retryUnmarked(0);
            }
        }

        private boolean closed(int gateway) {
            return suffers(gateway, SimulatedDrill::closesPort);
        }

        private void greet(int gateway) {
            if (closed(gateway)) {
                next(intention.unreachable(bench.nanos(), random));
                return;
            }
            Welcome welcome =
                    !greets(gateway) ? Welcome.NONE : bench.promiseRoom(gateway, key) ? Welcome.ROOM : Welcome.NO_ROOM;
            long takes = welcome == Welcome.NONE ? Welcome.REPLY_WITHIN_NANOS : 100 * MILLI;
            bench.at(bench.nanos() + takes, () -> next(intention.greeted(welcome, bench.nanos(), random)));
        }

        void heard(Verdict verdict) {
            long now = bench.nanos();
            if (verdict.reply() instanceof Reply.Answer) {
                score.served(began, now, metFault && now - began <= PATIENCE, attempts == 1);
            } else if (manner.ours()) {
                long hintMillis = Math.ceilDiv(verdict.retryAfterNanos(), MILLI);
                next(intention.answered(Outcome.REFUSED, hintMillis, verdict.ticket(), now));
            } else {
                retryUnmarked(Math.ceilDiv(verdict.retryAfterNanos(), SECOND) * SECOND);
            }
        }

        void lost(long sentAt, boolean disconnected) {
            if (!manner.ours()) {
                retryUnmarked(0);
            } else if (disconnected) {
                next(intention.disconnected(bench.nanos() - sentAt, bench.nanos(), random));
            } else {
                next(intention.silent(bench.nanos(), random));
            }
        }

        private void retryUnmarked(long hint) {
            long wait = manner == Manner.RUDE
                    ? SECOND
                    : manner == Manner.STOCK && hint > 0 ? hint : SECOND << (attempts - 1);
            boolean givesUp = manner != Manner.RUDE && attempts > (manner == Manner.STOCK ? 3 : 4);
            if (!givesUp && bench.nanos() + wait < began + PATIENCE) {
                bench.at(bench.nanos() + wait, this::send);
            }
        }

        private void next(boolean again) {
            if (again) {
                bench.at(intention.dueAt(), this::send);
            }
        }
    }

    /** One attempt's way to a gateway and back. */
    private final class Exchange {
        final Caller caller;
        final int gateway;
        final long sentAt = bench.nanos();
        final long budget;
        final int number;
        final long patience;
        final @Nullable String ticket;
        boolean over;

        Exchange(Caller caller, int gateway) {
            this.caller = caller;
            this.gateway = gateway;
            boolean ours = caller.manner.ours();
            budget = ours ? caller.intention.deadlineMillis(sentAt) * MILLI : SHORT_DEADLINE;
            number = ours ? caller.intention.number() : 0;
            patience = ours ? caller.intention.patienceMillis(sentAt) * MILLI : 0;
            ticket = caller.intention.ticket();
        }

        void send() {
            long timeoutAt = sentAt + budget + 250 * MILLI;
            for (Mishap mishap : plan.mishaps) {
                boolean exposed =
                        gateway < mishap.gateways() && mishap.from() < timeoutAt && sentAt < mishap.to(gateway);
                if (exposed && closesPort(mishap.kind())) {
                    // A gateway that stops gracefully answers what it has taken, for as long as it lives.
                    long closesAt = mishap.kind() == Kind.STOP ? mishap.to(gateway) - SECOND / 2 : mishap.from();
                    bench.at(closesAt, () -> end(() -> caller.lost(sentAt, true)));
                } else if (exposed && !mishap.kind().behindGateways() && caller.onFaultyLink()) {
                    bench.at(timeoutAt, () -> end(() -> caller.lost(sentAt, false)));
                }
            }
            at(crossed(gateway, caller), this::deliver);
        }

        private void deliver() {
            long now = bench.nanos();
            long key = caller.key;
            var head = new Head(
                            plan.flows.get(Math.floorMod(key >> 16, plan.flows.size())),
                            Math.floorMod(key, SHARDS),
                            key,
                            true,
                            false,
                            Long.rotateLeft(key, 32),
                            now,
                            new Deadline(now + budget),
                            number,
                            patience,
                            ticket)
                    .withAge(dating.ageNanos(key, caller.began, now));
            Mishap freeze = active(Kind.FREEZE, gateway, now);
            long readAt = freeze == null ? now : freeze.to(gateway);
            Consumer<Verdict> done = verdict -> reply(verdict, readAt);
            at(readAt, () -> {
                if (active(Kind.CRASH, gateway, bench.nanos()) == null
                        && !bench.edge(gateway).turnAway(head, done)) {
                    bench.submit(gateway, new Attempt(head, BODY, Trace.NONE, ~key, 1, new Cancellation()), done);
                }
            });
        }

        private void reply(Verdict verdict, long readAt) {
            long now = bench.nanos();
            if (ticket != null) {
                score.showedTicket(sentAt, verdict.reply() instanceof Reply.Answer);
            }
            if (verdict.reply() instanceof Reply.Refused && !over) {
                long frozen = 0;
                for (Mishap mishap : plan.mishaps) {
                    if (mishap.kind() == Kind.FREEZE && gateway < mishap.gateways()) {
                        frozen += Math.max(0, Math.min(now, mishap.to(gateway)) - Math.max(readAt, mishap.from()));
                    }
                }
                score.refused(now, now - readAt - frozen);
            }
            at(crossed(gateway, caller), () -> end(() -> caller.heard(verdict)));
        }

        private void end(Runnable how) {
            if (!over) {
                over = true;
                how.run();
            }
        }
    }
}

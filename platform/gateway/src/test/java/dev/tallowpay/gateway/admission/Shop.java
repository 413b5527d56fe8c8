package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.EdgeBench.SECOND;

import com.google.protobuf.Empty;
import dev.tallowpay.client.Intention;
import dev.tallowpay.client.Outcome;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Crowds of shoppers behind a round-robin balancer, against real edges and real limits in virtual time. Gateways take
 * CPU time for each attempt, and the {@link Backend} has queues.
 */
final class Shop {
    /** How a caller behaves. */
    enum Manner {
        /** Our client, with deadlines of 2 s. */
        BRIEF,
        /** Our client, with all its patience as the deadline. */
        WAITING,
        /** Marks nothing, and obeys {@code Retry-After} three times. */
        STOCK,
        /** Marks nothing, and returns every second. */
        RUDE
    }

    private static final long MILLI = SECOND / 1000;
    private static final long GATEWAY_CPU_NANOS = 10_000;
    private static final long BRIEF_DEADLINE = 2 * SECOND;

    final EdgeBench bench;
    final Backend backend;
    final Windows organic = new Windows();

    private final int shards;
    private final SplittableRandom random;
    private final long[] gatewayFreeAt;
    private final long[] gatewayStartsAt;
    private int turn;
    private int refusals;
    private int slowRefusals;

    /** @param capacity the checkouts a second that the backend can carry */
    Shop(int gateways, int shards, double capacity, long seed) {
        this.shards = shards;
        random = new SplittableRandom(seed);
        bench = new EdgeBench(gateways, shards);
        backend = new Backend(bench, shards, capacity);
        bench.pricing = backend;
        bench.guardRoutes();
        gatewayFreeAt = new long[gateways];
        gatewayStartsAt = new long[gateways];
    }

    /** The first gateway is down until then. */
    void startLate(double atS) {
        gatewayStartsAt[0] = Long.MAX_VALUE;
        bench.pause(0);
        bench.at((long) (atS * SECOND), () -> {
            bench.restart(0);
            bench.edge(0).whenReady(() -> gatewayStartsAt[0] = bench.nanos());
        });
    }

    /** The first gateway reads nothing for a while. */
    void pause(int fromS, int toS) {
        bench.at(fromS * SECOND, () -> {
            bench.pause(0);
            gatewayFreeAt[0] = toS * SECOND;
        });
        bench.at(toS * SECOND, () -> bench.resume(0));
    }

    /** Shoppers with 30 s of patience, at many merchants. */
    Crowd crowd(Manner manner, DoubleUnaryOperator perSecond) {
        return new Crowd(manner, perSecond, 30, 30, 0);
    }

    /** The worst window at any tier behind the gateways. */
    double amplification() {
        return Math.max(backend.sent.worstOver(organic, 0), backend.stored.worstOver(organic, 0));
    }

    /** The share of refusals that took over 100 ms. */
    double slowRefusals() {
        return (double) slowRefusals / Math.max(1, refusals);
    }

    /** Poisson arrivals of one kind of caller, and what became of each checkout. */
    final class Crowd {
        private final Manner manner;
        private final DoubleUnaryOperator perSecond;
        private final double leastPatienceS;
        private final double mostPatienceS;
        private final long merchant;
        private final List<Checkout> checkouts = new ArrayList<>();
        private long[] reads = {};

        /** @param merchant the one whom they all pay, or 0 */
        Crowd(
                Manner manner,
                DoubleUnaryOperator perSecond,
                double leastPatienceS,
                double mostPatienceS,
                long merchant) {
            this.manner = manner;
            this.perSecond = perSecond;
            this.leastPatienceS = leastPatienceS;
            this.mostPatienceS = mostPatienceS;
            this.merchant = merchant;
            arrive();
        }

        /** In place of checkouts, they ask the same few reads again and again, and give each up after 7 s. */
        Crowd polling(int distinctReads) {
            reads = random.longs(distinctReads).toArray();
            return this;
        }

        private void arrive() {
            double rate = perSecond.applyAsDouble((double) bench.nanos() / SECOND);
            bench.at(bench.nanos() + (rate == 0 ? MILLI : (long) (random.nextExponential() * SECOND / rate)), () -> {
                if (rate > 0) {
                    organic.count(bench.nanos());
                    checkouts.add(new Checkout());
                    checkouts.getLast().send();
                }
                arrive();
            });
        }

        double finished(double fromS, double toS) {
            return begun(fromS, toS)
                    .mapToInt(each -> each.finished ? 1 : 0)
                    .average()
                    .orElseThrow();
        }

        /** The share that needed no retry. */
        double firstTime(double fromS, double toS) {
            return begun(fromS, toS)
                    .mapToInt(each -> each.finished && each.attempts == 1 ? 1 : 0)
                    .average()
                    .orElseThrow();
        }

        /** An unfinished checkout counts as its whole patience. */
        double waitS(double quantile, double fromS, double toS) {
            long[] waits =
                    begun(fromS, toS).mapToLong(each -> each.waited).sorted().toArray();
            return (double) waits[(int) (quantile * (waits.length - 1))] / SECOND;
        }

        private Stream<Checkout> begun(double fromS, double toS) {
            return checkouts.stream().filter(each -> each.began >= fromS * SECOND && each.began < toS * SECOND);
        }

        private final class Checkout {
            final long key = reads.length == 0 ? random.nextLong() : reads[random.nextInt(reads.length)];
            final long began = bench.nanos();
            final long patience =
                    (long) (SECOND * (leastPatienceS + random.nextDouble() * (mostPatienceS - leastPatienceS)));
            final Intention ours =
                    new Intention(true, 1, 0, began, manner == Manner.WAITING ? patience : BRIEF_DEADLINE, patience);
            long waited = patience;
            int attempts;
            boolean finished;

            void send() {
                long now = bench.nanos();
                attempts++;
                boolean marked = manner == Manner.BRIEF || manner == Manner.WAITING;
                long budget = marked ? ours.deadlineMillis(now) * MILLI : BRIEF_DEADLINE;
                @Nullable String ticket = marked ? ours.ticket() : null;
                var head = new Head(
                        Flow.PAYMENT,
                        Math.floorMod(key, shards),
                        key,
                        reads.length == 0,
                        false,
                        Long.rotateLeft(key, 32),
                        now,
                        new Deadline(now + budget),
                        marked ? ours.number() : 0,
                        marked ? ours.patienceMillis(now) * MILLI : 0,
                        ticket);
                var attempt =
                        new Attempt(head, Empty.getDefaultInstance(), Trace.NONE, merchant == 0 ? ~key : merchant, 1);
                deliver(attempt, verdict -> ended(verdict, now));
            }

            private void ended(Verdict verdict, long sentAt) {
                long now = bench.nanos();
                if (verdict.reply() instanceof Reply.Answer) {
                    finished = now - began <= patience;
                    waited = Math.min(patience, now - began);
                    return;
                }
                if (verdict.reply() instanceof Reply.Refused) {
                    refusals++;
                    slowRefusals += now - sentAt > 100 * MILLI ? 1 : 0;
                }
                long hint = verdict.retryAfterNanos();
                long next = switch (manner) {
                    case BRIEF, WAITING ->
                        ours.answered(Outcome.REFUSED, Math.ceilDiv(hint, MILLI), verdict.ticket(), now)
                                ? ours.dueAt()
                                : Long.MAX_VALUE;
                    case STOCK -> attempts <= 3 ? now + Math.ceilDiv(hint, SECOND) * SECOND : Long.MAX_VALUE;
                    case RUDE ->
                        reads.length == 0
                                ? now + SECOND
                                : attempts <= 3 ? now + (SECOND << (attempts - 1)) : Long.MAX_VALUE;
                };
                if (next < began + patience) {
                    bench.at(next, this::send);
                }
            }
        }
    }

    private void deliver(Attempt attempt, Consumer<Verdict> done) {
        long now = bench.nanos();
        do {
            turn = (turn + 1) % gatewayFreeAt.length;
        } while (gatewayStartsAt[turn] > now);
        int gateway = turn;
        gatewayFreeAt[gateway] = Math.max(now, gatewayFreeAt[gateway]) + GATEWAY_CPU_NANOS;
        bench.at(gatewayFreeAt[gateway], () -> {
            if (!bench.edge(gateway).turnAway(attempt.head(), done)) {
                bench.submit(gateway, attempt, done);
            }
        });
    }
}

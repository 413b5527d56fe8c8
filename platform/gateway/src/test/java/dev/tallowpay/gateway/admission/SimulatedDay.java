package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.EdgeBench.SECOND;

import dev.tallowpay.client.Intention;
import dev.tallowpay.client.Outcome;
import dev.tallowpay.domain.Request;
import dev.tallowpay.gateway.admission.Day.Sender;
import dev.tallowpay.gateway.admission.Day.Stamp;
import dev.tallowpay.gateway.http.Cancellation;
import dev.tallowpay.overload.Arrival;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Trace;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Plays a {@link Day} against real edges with real limits, in virtual time. Nothing fails, and the {@link Backend} could carry
 * twice the day's peak. All callers have 30 s of patience, and those who are not ours obey {@code Retry-After} three times.
 */
final class SimulatedDay {
    /** What became of one sender's requests. */
    static final class Tally {
        int began;
        int served;

        /** Those that were refused at least once. */
        int refused;

        double firstRefusalS;
        double lastRefusalS;
        double longestWaitS;

        int lost() {
            return began - served;
        }

        @Override
        public String toString() {
            return String.format(
                    Locale.ROOT,
                    "%s lost and %s refused of %s (from %.1f to %.1f s), longest wait %.1f s",
                    lost(),
                    refused,
                    began,
                    firstRefusalS,
                    lastRefusalS,
                    longestWaitS);
        }
    }

    /**
     * What came of a day.
     *
     * @param ofDated the worst window behind the gateways, of the requests that are truly dated
     * @param ofAll the same of all requests. A ceiling may hold back the others, and let them go when their traffic has fallen
     */
    record Result(Map<Sender, Tally> tallies, double ofDated, double ofAll) {
        int lostDatedCheckouts() {
            return tallies.entrySet().stream()
                    .filter(each -> each.getKey().stamp == Stamp.TRUE)
                    .mapToInt(each -> each.getValue().lost())
                    .sum();
        }

        /** The promises that were broken, or nothing. */
        String broken() {
            return (lostDatedCheckouts() > 0 ? "lost " : "") + (ofDated > 1.2 ? "behind " : "");
        }

        @Override
        public String toString() {
            var text = new StringBuilder(String.format(
                    Locale.ROOT, "Behind the gateways: %.3fx of the dated, %.3fx of all", ofDated, ofAll));
            tallies.forEach((sender, tally) -> text.append("\n  %s: %s".formatted(sender, tally)));
            return text.toString();
        }
    }

    private static final int SHARDS = 4;
    private static final long MILLI = SECOND / 1000;
    private static final long PATIENCE = 30 * SECOND;
    private static final int PLAIN_RETRIES = 3;
    private static final int DISTINCT_POLLS = 5_000;
    private static final long IMPORTER = 0x9E3779B97F4A7C15L;
    private static final byte[] DATED_BODY =
            Request.newBuilder().setCaller("d").build().toByteArray();
    private static final byte[] OTHER_BODY = {};

    private final Day day;
    private final EdgeBench bench;
    private final Backend backend;
    private final Windows organic = new Windows();
    private final Windows datedOrganic = new Windows();
    private final Windows datedSent = new Windows();
    private final Map<Sender, Tally> tallies = new EnumMap<>(Sender.class);
    private int turn;

    SimulatedDay(Day day) {
        this.day = day;
        bench = new EdgeBench(day.gateways(), SHARDS);
        // An import has one shard to itself.
        backend = new Backend(bench, SHARDS, 2 * SHARDS * Math.max(1000, day.peak()));
        backend.timesLandings = true;
    }

    Result run() {
        bench.pricing = (call, done) -> {
            if (Arrays.equals(call.body(), DATED_BODY)) {
                datedSent.count(bench.nanos());
            }
            backend.call(call, done);
        };
        bench.guardRoutes();
        for (Day.Stream stream : day.streams()) {
            // Each has its own draws, so that leaving one out does not change the others.
            var random =
                    new SplittableRandom(31 * day.seed() + stream.toString().hashCode());
            for (Curve.Stretch stretch : stream.curve().stretches()) {
                arrive(stream, stretch, stretch.startS(), random.split());
            }
        }
        long end = Day.SECONDS * SECOND;
        bench.runUntil(end + PATIENCE + SECOND);
        return new Result(tallies, datedSent.worstOver(datedOrganic, 0, end), backend.sent.worstOver(organic, 0, end));
    }

    /** Poisson arrivals at the stretch's highest rate, of which the curve keeps its part. */
    private void arrive(Day.Stream stream, Curve.Stretch stretch, double afterS, SplittableRandom random) {
        double most = Math.max(stretch.from(), stretch.to());
        double atS = afterS + random.nextExponential() / (most * stream.perSecond());
        if (atS < Math.min(stretch.endS(), Day.SECONDS)) {
            bench.at((long) (atS * SECOND), () -> {
                if (random.nextDouble(most) < stretch.at(atS)) {
                    new Caller(stream.sender(), random).send();
                }
                arrive(stream, stretch, atS, random);
            });
        }
    }

    /** One organic request, however often it is sent. */
    private final class Caller {
        final Sender sender;
        final Tally tally;
        final long key;
        final long caller;
        final long began = bench.nanos();
        final long statedBeginning;
        final long oneWay;
        final Intention intention;
        int attempts;

        Caller(Sender sender, SplittableRandom random) {
            this.sender = sender;
            tally = tallies.computeIfAbsent(sender, _ -> new Tally());
            tally.began++;
            key = (sender == Sender.POLLS ? new SplittableRandom(random.nextInt(DISTINCT_POLLS)) : random).nextLong();
            caller = sender == Sender.IMPORT ? IMPORTER : Long.rotateLeft(key, 32);
            oneWay = MILLI * (sender == Sender.OURS_FAR ? random.nextLong(150, 600) : random.nextLong(2, 50));
            statedBeginning = began
                    + switch (sender.stamp) {
                        case WRONG_CLOCK -> random.nextLong(-10 * SECOND, 10 * SECOND);
                        case OLD_KEY -> -random.nextLong(600 * SECOND);
                        case TRUE, NONE -> 0;
                    };
            int home = random.nextInt(day.gateways());
            intention = new Intention(true, day.gateways(), home, began, sender.deadlineS * SECOND, PATIENCE);
        }

        void send() {
            long sentAt = bench.nanos();
            attempts++;
            int gateway = sender.ours() ? intention.gateway() : turn++ % day.gateways();
            bench.at(sentAt + oneWay, () -> deliver(gateway, head(sentAt)));
        }

        private Head head(long sentAt) {
            long now = bench.nanos();
            boolean ours = sender.ours();
            return new Head(
                            sender.flow,
                            Math.floorMod(caller, SHARDS),
                            key,
                            sender != Sender.POLLS,
                            false,
                            caller,
                            now,
                            new Deadline(now
                                    + (ours ? intention.deadlineMillis(sentAt) * MILLI : sender.deadlineS * SECOND)),
                            ours ? intention.number() : 0,
                            ours ? intention.patienceMillis(sentAt) * MILLI : 0,
                            intention.ticket())
                    .withAge(sender.stamp == Stamp.NONE ? Arrival.UNDATED : now - statedBeginning);
        }

        private void deliver(int gateway, Head head) {
            boolean dated = sender.stamp == Stamp.TRUE;
            if (attempts == 1) {
                organic.count(bench.nanos());
                if (dated) {
                    datedOrganic.count(bench.nanos());
                }
            }
            Consumer<Verdict> done = verdict -> bench.at(bench.nanos() + oneWay, () -> heard(verdict));
            if (!bench.edge(gateway).turnAway(head, done)) {
                long tenant = sender == Sender.IMPORT ? IMPORTER : ~key;
                bench.submit(
                        gateway,
                        new Attempt(head, dated ? DATED_BODY : OTHER_BODY, Trace.NONE, tenant, 1, new Cancellation()),
                        done);
            }
        }

        private void heard(Verdict verdict) {
            long now = bench.nanos();
            if (verdict.reply() instanceof Reply.Answer) {
                tally.served += now - began <= PATIENCE ? 1 : 0;
                tally.longestWaitS = Math.max(tally.longestWaitS, (double) (now - began) / SECOND);
                return;
            }
            if (attempts == 1) {
                tally.lastRefusalS = (double) now / SECOND;
                tally.firstRefusalS = tally.refused++ == 0 ? tally.lastRefusalS : tally.firstRefusalS;
            }
            long hint = verdict.retryAfterNanos();
            if (sender.ours()) {
                if (intention.answered(Outcome.REFUSED, Math.ceilDiv(hint, MILLI), verdict.ticket(), now)) {
                    bench.at(intention.dueAt(), this::send);
                }
                return;
            }
            long again = now + Math.ceilDiv(hint, SECOND) * SECOND;
            if (attempts <= PLAIN_RETRIES && again < began + PATIENCE) {
                bench.at(again, this::send);
            }
        }
    }
}

package dev.tallowpay.harness.load;

import dev.tallowpay.harness.history.Json;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.LoadLog;
import dev.tallowpay.harness.history.LoadLog.Lag;
import dev.tallowpay.harness.history.LoadLog.StreamInfo;
import dev.tallowpay.harness.history.Part;
import dev.tallowpay.harness.load.Source.Span;
import dev.tallowpay.policies.record.HarnessClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Plays one machine's share of a workload against a cluster and records all that happens.
 *
 * <p>Call {@link #preload}, then any number of {@link #trials}, then {@link #run}, then {@link #audit}.
 * Each blocks until it is done.
 */
public final class LoadGenerator implements AutoCloseable {
    /**
     * What a generator needs besides its workload.
     *
     * @param clock the one that this machine's nodes were given
     * @param part where the history goes, and which share of the workload is this machine's
     * @param parts how many machines share the workload
     * @param comparison replaces our client's retry logic; null for the product
     * @param notes told, in a few words, of each slow step
     */
    public record Settings(
            Part part, int parts, HarnessClock clock, RetryRule.@Nullable Factory comparison, Consumer<String> notes) {}

    private static final int MAX_LANES = 12;

    /** Machines deal devices out by lane, so they must agree on the number of lanes. */
    private static final int LANES_AMONG_MACHINES = 4;

    /** What a lane can keep up when most callers are refused. */
    private static final double RATE_PER_LANE = 75_000;

    private final World world;
    private final Lanes lanes;
    private final TrialLoad trials;
    private final List<ShopFeed> feeds;
    private Played played;
    private HeldConnections.Summary connections = HeldConnections.Summary.NONE;
    private volatile @Nullable Session running;
    private boolean closed;

    /** What the load log says of the run. */
    private record Played(long startAt, double durationS, double stoppedS, double loopCpuS, long attempts, Lag lag) {}

    private LoadGenerator(World world) throws IOException {
        this.world = world;
        lanes = new Lanes(world);
        trials = new TrialLoad(world, lanes);
        feeds = lanes.forEach(ShopFeed::new);
        played = new Played(world.origin(), 0, 0, 0, 0, new Lag(0, 0));
    }

    public static LoadGenerator open(Target target, Workload workload, Settings settings) throws IOException {
        Require.between("the number of machines that send load", settings.parts(), 1, 256);
        int lanes = settings.parts() > 1 ? LANES_AMONG_MACHINES : lanesFor(workload);
        HeapRoom.keepSmall();
        return new LoadGenerator(World.of(target, workload, settings, lanes));
    }

    /** One for each core that the generator may be given: a quarter of them, or three eighths in an overload. */
    private static int lanesFor(Workload workload) {
        int cores = Runtime.getRuntime().availableProcessors();
        int needed = (int) Math.ceil(workload.peakPerSecond() / RATE_PER_LANE);
        return Math.clamp(Math.clamp(needed, cores / 4, cores * 3 / 8), 1, MAX_LANES);
    }

    /** Takes now the memory that the workload's highest rate will need. */
    public void reserveMemory() {
        HeapRoom.reserveFor(world.workload().peakPerSecond() / world.settings().parts());
    }

    /** Sets the prices, empties the accounts that start nearly empty, and makes the past checkouts. */
    public void preload() throws IOException, InterruptedException {
        Consumer<String> notes = world.settings().notes();
        Market market = world.workload().market();
        notes.accept(String.format(
                Locale.ROOT,
                "setting the prices of %,d products",
                market.merchants() * world.catalog().products()));
        lanes.work(lane -> new Preload(lane).prices());
        lanes.work(lane -> new Preload(lane).drains());
        if (market.pastCheckouts() > 0) {
            notes.accept(String.format(
                    Locale.ROOT,
                    "making %,d past checkouts",
                    market.pastCheckouts() / world.settings().parts()));
            lanes.work(lane -> new Preload(lane).pastCheckouts());
        }
    }

    public TrialLoad trials() {
        return trials;
    }

    /**
     * Warms the cluster up from now until {@code start}, and runs the workload from then on.
     *
     * @param start time zero of the run, the same on every machine
     * @param holdOn keeps the load going past the workload's duration for as long as it is true
     */
    public void run(Instant start, BooleanSupplier holdOn) throws IOException, InterruptedException {
        trials.end();
        if (world.workload().hasAny(Set.of(Kind.OFFER, Kind.CARD_OFFER))) {
            lanes.each(lane -> feeds.get(lane.index).follow());
        }
        long startAt = world.settings().clock().toMonotonic(HarnessClock.nanosAt(start));
        try (HeldConnections own = new HeldConnections(world, lanes)) {
            own.open(startAt);
            play(startAt, holdOn, own);
            connections = own.summary();
        }
    }

    private void play(long startAt, BooleanSupplier holdOn, HeldConnections own)
            throws IOException, InterruptedException {
        Workload workload = world.workload();
        long endAt = startAt + workload.duration().toNanos();
        long cpuBefore = loopCpuNanos();
        Session session = new Session(lanes, true, startAt, endAt);
        running = session;
        long from = System.nanoTime();
        for (int i = 0; i < workload.streams().size(); i++) {
            Arrivals arrivals = workload.streams().get(i).arrivals();
            session.play(i, arrivals, new Span(from, startAt, startAt, Span.climb(from, startAt)), 1);
            session.play(i, arrivals, new Span(startAt, Long.MAX_VALUE, startAt, _ -> 1), 0);
        }
        boolean keptUp = watch(session, false, startAt);
        own.reachedZero();
        // One machine cannot see when another's retries have drained, so among several all wait out the patience.
        boolean alone = world.settings().parts() == 1;
        long until = endAt + (alone ? 0 : longestPatience().toNanos());
        keptUp = keptUp && watch(session, true, until);
        while (keptUp && (holdOn.getAsBoolean() || session.sum(spell -> spell.openInSpan) > 0)) {
            keptUp = watch(session, true, System.nanoTime());
        }
        if (!keptUp) {
            world.settings()
                    .notes()
                    .accept("the generator has fallen over %s s behind, so the run is void, and its load ends here"
                            .formatted(Spell.HOPELESS_LAG.toSeconds()));
        }
        double stoppedS = seconds(System.nanoTime() - startAt);
        session.stop();
        played = new Played(
                startAt,
                seconds(endAt - startAt),
                stoppedS,
                seconds(loopCpuNanos() - cpuBefore),
                session.sum(spell -> spell.attempts),
                session.lag());
        session.drain();
        // The audit must not begin while other machines still write.
        while (!keptUp && !alone && (System.nanoTime() < until || holdOn.getAsBoolean())) {
            Thread.sleep(Session.POLL_MILLIS);
        }
    }

    /** Returns false as soon as the generator has fallen hopelessly behind, and throws if a loop has failed. */
    private static boolean watch(Session session, boolean warm, long until) throws IOException, InterruptedException {
        do {
            Thread.sleep(Session.POLL_MILLIS);
            if (session.overrun(warm)) {
                return false;
            }
        } while (System.nanoTime() < until);
        return true;
    }

    private Duration longestPatience() {
        return world.workload().populations().stream()
                .map(population -> population.patience().most())
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    private long loopCpuNanos() throws IOException, InterruptedException {
        return lanes.sum(_ -> ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
    }

    /**
     * Reads the final state through the public API into the history, and completes the record. A
     * cluster that does not answer is no error here: the record says so, and the run cannot pass.
     */
    public void audit() throws IOException, InterruptedException {
        trials.end();
        String failure = "";
        try {
            FinalRead.run(lanes, feeds, world.settings());
        } catch (IOException e) {
            failure = String.valueOf(e.getMessage());
        }
        closed = true;
        long entries = lanes.close();
        HarnessClock clock = world.settings().clock();
        Json.write(
                world.settings().part().loadLog(),
                new LoadLog(
                        world.settings().parts(),
                        world.workload().seed(),
                        clock.fromMonotonic(world.origin()),
                        clock.fromMonotonic(played.startAt()),
                        played.durationS(),
                        played.stoppedS(),
                        world.devices(),
                        world.catalog(),
                        world.target().openingCredit(),
                        world.workload().streams().stream()
                                .map(LoadGenerator::info)
                                .toList(),
                        entries,
                        world.dialer().mostOpen() + connections.mostHeld(),
                        played.loopCpuS(),
                        played.attempts(),
                        worse(played.lag(), connections.lag()),
                        failure,
                        connections.shortage() != null
                                ? connections.shortage()
                                : world.dialer().shortage()));
    }

    private static Lag worse(Lag one, Lag other) {
        return new Lag(Math.max(one.percentile99Ms(), other.percentile99Ms()), Math.max(one.maxMs(), other.maxMs()));
    }

    private static StreamInfo info(Stream stream) {
        Population population = stream.population();
        boolean ours = population.client() instanceof Client.Ours;
        return new StreamInfo(stream.name(), population.name(), ours);
    }

    private static double seconds(long nanos) {
        return nanos / 1e9;
    }

    /** Of the run so far. May be called from any thread but the loops, each of which it asks. */
    public Progress progress() {
        Session session = running;
        try {
            return session == null ? Progress.none() : session.progress();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return Progress.none();
        }
    }

    @Override
    public void close() throws IOException {
        HeapRoom.release();
        if (!closed) {
            closed = true;
            lanes.close();
        }
    }
}

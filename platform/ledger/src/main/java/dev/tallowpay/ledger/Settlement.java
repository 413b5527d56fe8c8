package dev.tallowpay.ledger;

import dev.tallowpay.domain.Background;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Tier;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides how often this ledger looks into each shard's outbox. For each shard the ledgers stand in a
 * line. The first looks often, the next two almost as often, and the rest now and then; the store's
 * leases keep them from carrying the same parcel. The shard tells each whether anyone ahead of it is
 * still looking, and one that has nobody ahead looks often.
 *
 * <p>A ledger that is near the front of no line is a spare. It looks only into its home shard, so it needs three links
 * and sleeps between looks, until it finds nobody ahead of it there. So any one survivor keeps money moving.
 *
 * <p>While nothing moves, the first three look twice a second, all on one beat, so that the shard confirms its leader once for all.
 */
final class Settlement {
    private static final Duration TICK = Duration.ofMillis(100);
    private static final int OFTEN_TICKS = 2;
    private static final int BACKUP_TICKS = 3;
    private static final int WATCHERS = 3;

    /** The ledgers whose home it is together look into an outbox about once in this many ticks. */
    private static final int SWEEP_TICKS = 5;

    private static final Duration BEAT = TICK.multipliedBy(SWEEP_TICKS);

    /** A spare can be first for a moment, after an election or a pause of all ledgers. */
    private static final int TICKS_TO_CALL_IN = 10;

    /** For a ledger that has had no call, and has found nothing. It then looks once in {@link #SWEEP_TICKS}. */
    private static final int TICKS_TO_LULL = 20;

    /** After a lull a credit is older when it is first seen, so the backups look in every tick of this many. */
    private static final int EAGER_TICKS = 10;

    private record Duty(Relay relay, int rank, int usualTicks, int phase) {
        long ticksUntilDue(long tick) {
            return Math.floorMod(-tick - phase, relay.firstInLine() ? OFTEN_TICKS : usualTicks);
        }

        /** Whether the relay's last pull is recent enough to report. */
        boolean watcher() {
            return rank < WATCHERS || relay.firstInLine();
        }
    }

    private record Stream(int source, int destination) {}

    private final List<Duty> duties = new ArrayList<>();
    private final Map<Integer, Relay> relays = new HashMap<>();
    private final IntFunction<Relay> newRelay;
    private final Map<Stream, UrgentRelay> urgentRelays = new HashMap<>();
    private final Function<Stream, UrgentRelay> newUrgentRelay;
    private final Loop loop;
    private final Gauge lagSeconds;
    private final Gauge backlogSends;
    private List<Integer> shards = List.of();

    /** Its place among the duties. */
    private int home;

    private int ledgers;
    private long ticks;
    private long ticksWatching;
    private long quietTicks;
    private long eagerUntil;
    private long timers;
    private boolean lull;
    private @Nullable Runnable withNextLook;
    private boolean ticking;
    private boolean stopped;

    Settlement(Node node, Background store, long heapBytes) {
        lagSeconds = Gauge.builder()
                .name("tallowpay_settlement_lag_seconds")
                .help("Age of the oldest credit in the outboxes that this ledger watches")
                .register(node.metrics());
        backlogSends = Gauge.builder()
                .name("tallowpay_settlement_backlog")
                .help("Credits in the fullest outbox that this ledger watches")
                .register(node.metrics());
        Counter delivered = Counter.builder()
                .name("tallowpay_settlement_delivered_total")
                .help("Credits that this ledger carried to their shard, repeats included")
                .register(node.metrics());

        loop = node.loop();
        Courier courier = new Courier(loop, store, heapBytes);
        newRelay = shard -> new Relay(loop, store, courier, shard, delivered, this::stir);
        newUrgentRelay = stream -> new UrgentRelay(store, courier, stream.source(), stream.destination(), delivered);
        assign(node.roster(), node.self().index());
        node.onRoster(roster -> assign(roster, node.self().index()));
    }

    /** Forms the lines, at the start and whenever shards or ledgers are added or removed. */
    private void assign(Roster roster, int self) {
        if (roster.groups().equals(shards)
                && ledgers == roster.tier(Tier.LEDGER).size()) {
            return;
        }
        shards = roster.groups();
        ledgers = roster.tier(Tier.LEDGER).size();
        stir();
        // With one shard every credit is made at once, and there is no outbox.
        List<Integer> sources = shards.size() == 1 ? List.of() : shards;
        int count = sources.size();
        relays.keySet().retainAll(sources);
        urgentRelays
                .keySet()
                .removeIf(stream -> !sources.contains(stream.source()) || !sources.contains(stream.destination()));
        duties.clear();
        if (count == 0) {
            return;
        }
        if (!ticking) {
            ticking = true;
            rest(1);
        }
        home = self % count;
        for (int shard : sources) {
            int rank = Math.floorMod(self - roster.homeLedger(shard), ledgers);
            Relay relay = relays.computeIfAbsent(shard, newRelay::apply);
            relay.standAt(rank);
            if (rank < WATCHERS) {
                duties.add(new Duty(relay, rank, BACKUP_TICKS, rank));
            } else if (duties.size() == home) {
                duties.add(new Duty(
                        relay, rank, SWEEP_TICKS * Math.ceilDiv(ledgers, count), SWEEP_TICKS * (self / count)));
            } else {
                duties.add(new Duty(relay, rank, SWEEP_TICKS * (ledgers - WATCHERS), SWEEP_TICKS * rank));
            }
        }
    }

    /** Tries at once to carry what one shard has for another, and then runs {@code tried}. */
    void hurry(int source, int destination, Runnable tried) {
        if (source == destination) {
            tried.run();
        } else {
            urgentRelays
                    .computeIfAbsent(new Stream(source, destination), newUrgentRelay)
                    .carry(tried);
        }
    }

    /** Says that credits may be on their way. */
    void stir() {
        quietTicks = 0;
        if (lull) {
            lull = false;
            eagerUntil = ticks + EAGER_TICKS;
            rest(1);
        }
    }

    /** Runs a read of the shards at once; or, in a lull, beside the next pulls, in place of any that still waits. */
    void share(Runnable read) {
        if (lull) {
            withNextLook = read;
        } else {
            read.run();
        }
    }

    /** Whether nobody ahead of this ledger looks after the shard. With a single shard there is no line. */
    boolean isFirstFor(int shard) {
        Relay relay = relays.get(shard);
        return !stopped && (relay == null || relay.firstInLine());
    }

    /** Whether this ledger is among the first few in the shard's line. */
    boolean watches(int shard) {
        return !stopped
                && duties.stream()
                        .anyMatch(duty -> duty.watcher() && duty.relay().equals(relays.get(shard)));
    }

    long lagMillis() {
        return duties.stream()
                .filter(Duty::watcher)
                .mapToLong(duty -> duty.relay().lagMillis())
                .max()
                .orElse(0);
    }

    long backlog() {
        return duties.stream()
                .filter(Duty::watcher)
                .mapToLong(duty -> duty.relay().backlog())
                .max()
                .orElse(0);
    }

    void stop() {
        stopped = true;
    }

    private void rest(long length) {
        ticks += length;
        loop.after(TICK.multipliedBy(length), nextTick());
    }

    private void restUntilNearestBeat(long length) {
        ticks += length;
        long beat = BEAT.toNanos();
        long due = Math.floorDiv(loop.nanos() + TICK.toNanos() * length + beat / 2, beat) * beat;
        loop.after(Duration.ofNanos(Math.max(TICK.toNanos(), due - loop.nanos())), nextTick());
    }

    /** The slower duties all fall on such ticks. */
    private void restUntilBeat() {
        lull = true;
        ticks += SWEEP_TICKS - ticks % SWEEP_TICKS;
        loop.atNextBeat(BEAT, 0, nextTick());
    }

    /** It takes the place of any that is pending. */
    private Runnable nextTick() {
        long timer = ++timers;
        return () -> {
            if (timer == timers) {
                tick();
            }
        };
    }

    private void tick() {
        if (stopped) {
            return;
        }
        ticksWatching = duties.stream().anyMatch(Duty::watcher) ? ticksWatching + 1 : 0;
        boolean wasLull = lull;
        lull = false;
        quietTicks++;
        if (withNextLook != null) {
            withNextLook.run();
            withNextLook = null;
        }
        for (int place = 0; place < duties.size(); place++) {
            Duty duty = duties.get(place);
            boolean concerned = place == home || duty.watcher() || ticksWatching > TICKS_TO_CALL_IN;
            boolean eager = ticks <= eagerUntil && !duty.relay().firstInLine();
            if (ticksWatching == TICKS_TO_CALL_IN
                    || ((wasLull || eager) && duty.watcher())
                    || (concerned && duty.ticksUntilDue(ticks) == 0)) {
                duty.relay().pull();
            }
        }
        lagSeconds.set(lagMillis() / 1e3);
        backlogSends.set((double) backlog());
        if (duties.isEmpty()) {
            ticking = false;
            return;
        }
        if (ticksWatching > TICKS_TO_CALL_IN && quietTicks > TICKS_TO_LULL) {
            restUntilBeat();
            return;
        }
        Duty atHome = duties.get(home);
        if (ticksWatching > 0 || atHome.relay().pulling()) {
            rest(1);
        } else {
            restUntilNearestBeat(1 + atHome.ticksUntilDue(ticks + 1));
        }
    }
}

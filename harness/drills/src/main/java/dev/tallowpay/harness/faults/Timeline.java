package dev.tallowpay.harness.faults;

import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.harness.history.DrillLog;
import dev.tallowpay.harness.history.DrillLog.ClientLink;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs each fault at its time, on a thread of its own, and keeps what became of it. */
public final class Timeline {
    /** Asking nodes who leads takes a moment, so victims are chosen this much ahead. */
    private static final Duration CHOICE_LEAD = Duration.ofMillis(300);

    private final Fleet fleet;
    private final Injector injector;
    private final long zeroNanos;
    private final Consumer<String> notes;
    private final CountDownLatch runEnded = new CountDownLatch(1);
    private final List<Thread> threads = new ArrayList<>();
    private final Queue<DrillLog.Fault> spells = new ConcurrentLinkedQueue<>();
    private final Queue<String> voidCauses = new ConcurrentLinkedQueue<>();
    private final AtomicInteger unfinished = new AtomicInteger();

    /** The run starts at {@code zeroNanos}, by {@link System#nanoTime}. */
    public Timeline(Fleet fleet, Injector injector, long zeroNanos, Consumer<String> notes) {
        this.fleet = fleet;
        this.injector = injector;
        this.zeroNanos = zeroNanos;
        this.notes = notes;
    }

    public void start(List<FaultPlan> plans, long seed) {
        SplittableRandom seeds = new SplittableRandom(seed);
        for (FaultPlan plan : plans) {
            long faultSeed = seeds.nextLong();
            unfinished.addAndGet(plan.length().isPresent() ? 1 : 0);
            threads.add(Thread.ofPlatform().daemon().name(plan.id()).start(() -> attempt(plan, faultSeed)));
        }
    }

    /** Whether every fault that has an end came to it at least this long ago. */
    public boolean quietFor(Duration quiet) {
        double sinceS = nowS() - quiet.toMillis() / 1e3;
        return unfinished.get() == 0
                && spells.stream().allMatch(spell -> spell.endS() == null || spell.endS() <= sinceS);
    }

    /** Undoes what is still in force, so that the audit can read every shard. */
    public void finish() throws InterruptedException {
        runEnded.countDown();
        for (Thread thread : threads) {
            thread.join();
        }
    }

    public List<DrillLog.Fault> spells() {
        return spells.stream()
                .sorted(Comparator.comparingDouble(DrillLog.Fault::startS))
                .toList();
    }

    public List<String> voidCauses() {
        return List.copyOf(voidCauses);
    }

    private void attempt(FaultPlan plan, long seed) {
        try {
            if (plan.external()) {
                declare(plan);
            } else {
                run(plan, seed);
            }
        } catch (IOException | InterruptedException | RuntimeException e) {
            voidCauses.add("fault '%s' could not be inflicted: %s".formatted(plan.id(), e));
        } finally {
            unfinished.addAndGet(plan.length().isPresent() ? -1 : 0);
        }
    }

    private void declare(FaultPlan plan) {
        Double endS = plan.length().isPresent() ? plan.end().toMillis() / 1e3 : null;
        spells.add(spell(
                plan,
                plan.target().candidates(fleet.cluster().slots()),
                plan.at().toMillis() / 1e3,
                endS));
        notes.accept("%s: declared as inflicted from outside; the harness did not verify it".formatted(plan.id()));
    }

    private void run(FaultPlan plan, long seed) throws IOException, InterruptedException {
        awaitTime(plan.at().minus(CHOICE_LEAD));
        List<Slot> nodes = fleet.select(plan.target(), seed);
        if (nodes.isEmpty()) {
            if (fleet.cluster().localSlots().size() == fleet.cluster().slots().size()) {
                voidCauses.add(
                        "fault '%s' did not take hold: no node had the role that it asks for".formatted(plan.id()));
            }
            return;
        }
        awaitTime(plan.at());
        notes.accept("%s: %s on %s".formatted(plan.id(), plan.kind().label(), names(nodes)));
        double startS = nowS();
        Evidence evidence = injector.inflict(
                plan, nodes, seed, new Lifetime(plan.length().orElse(Lifetime.FOREVER), runEnded), notes);
        spells.add(spell(plan, nodes, startS, plan.length().isPresent() ? nowS() : null));
        notes.accept("%s: over; %s".formatted(plan.id(), evidence.text()));
        if (!evidence.tookHold()) {
            voidCauses.add("fault '%s' did not take hold: %s".formatted(plan.id(), evidence.text()));
        }
    }

    private static DrillLog.Fault spell(FaultPlan plan, List<Slot> nodes, double startS, @Nullable Double endS) {
        List<Integer> gateways = nodes.stream()
                .filter(node -> node.tier() == Tier.GATEWAY)
                .map(Slot::index)
                .toList();

        double silentShare = switch (plan.kind()) {
            case FREEZE, CRASH, POWER_LOSS -> 1;
            case CPU_STARVATION -> 1 - plan.severity().cpuShare();
            case DROP, HOLD -> plan.link().clients() ? 1 : 0;
            default -> 0;
        };
        List<String> names = nodes.stream().map(Slot::name).toList();
        List<Integer> groups = nodes.stream().map(Slot::group).distinct().toList();
        return new DrillLog.Fault(
                plan.id(),
                plan.kind().label(),
                names,
                startS,
                endS,
                gateways,
                groups.isEmpty() || groups.contains(Slot.NO_GROUP) ? null : groups,
                silentShare,
                !plan.delaysClients() ? ClientLink.SOUND : plan.external() ? ClientLink.UNTIMED : ClientLink.TIMED);
    }

    private static String names(List<Slot> nodes) {
        String some = nodes.stream().limit(6).map(Slot::name).collect(Collectors.joining(", "));
        return nodes.size() > 6 ? "%s and %s more".formatted(some, nodes.size() - 6) : some;
    }

    private void awaitTime(Duration at) throws InterruptedException {
        if (runEnded.await(zeroNanos + at.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS)) {
            throw new InterruptedException("the run ended first");
        }
    }

    private double nowS() {
        return (System.nanoTime() - zeroNanos) / 1e9;
    }
}

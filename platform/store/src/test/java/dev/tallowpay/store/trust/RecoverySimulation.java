package dev.tallowpay.store.trust;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;

/** Payments under random faults and rollbacks, and then a calm in which the group must serve again or say why not. */
final class RecoverySimulation {
    enum End {
        SERVES,
        /** A replica names an obstacle, for which the runbook has steps that are not simulated. */
        BLOCKED
    }

    record Result(End end, int rollbacks, int acceptances, int acknowledged) {}

    private static final Duration STEP = Duration.ofMillis(100);
    private static final Duration RECOVERY = Duration.ofSeconds(150);

    private static final List<Logger> SILENCED = Stream.of("dev.tallowpay.control", "dev.tallowpay.store.trust")
            .map(Logger::getLogger)
            .toList();

    static {
        SILENCED.forEach(logger -> logger.setLevel(Level.OFF));
    }

    private final World world;
    private final Rollbacks rollbacks;

    private double paying = 0.5;
    private boolean operatorAccepts;

    RecoverySimulation(long seed) {
        world = new World(seed);
        rollbacks = new Rollbacks(world);
    }

    /** Empty if all went well. */
    static String failureOf(long seed) {
        try {
            new RecoverySimulation(seed).run();
            return "";
        } catch (AssertionError | RuntimeException broken) {
            return String.valueOf(broken.getMessage());
        }
    }

    Result run() {
        world.machines().forEach(Machine::start);
        Judge.require(await(() -> world.control.disk.mark().index() > 0), "the new group never reported a payment");
        rollbacks.copy();
        for (int left = world.random.nextInt(5, 30); left > 0; left--) {
            disturb();
            pass(world.between(100, 12_000));
        }
        End end = calmDown();
        return new Result(end, rollbacks.count(), world.judge.acceptances(), world.judge.acknowledged());
    }

    private void disturb() {
        Machine machine = world.any(world.machines());
        switch (world.random.nextInt(14)) {
            case 0, 1 -> rollbacks.copy();
            case 2, 3 -> {
                rollbacks.putBack();
                world.machines().forEach(this::startLater);
            }
            case 4 -> {
                note("all are killed");
                world.machines().forEach(Machine::kill);
                world.machines().forEach(this::startLater);
            }
            case 5, 6 -> {
                note(machine, "is killed");
                machine.kill();
                startLater(machine);
            }
            case 7 -> {
                note(machine, "is paused");
                machine.loop.freeze();
                later(machine.loop::thaw);
            }
            case 8 -> {
                note(machine, "is cut off");
                machine.cutOff = true;
                later(() -> machine.cutOff = false);
            }
            case 9 -> {
                world.archiveDown = world.chance(0.5);
                world.archiveSlow = !world.archiveDown;
                note(world.archiveDown ? "the archive is down" : "the archive is slow");
                later(this::healArchive);
            }
            case 10 -> {
                note("the caller is away");
                world.caller.away = true;
                later(() -> world.caller.away = false);
            }
            case 11 -> {
                world.loss = world.random.nextDouble(0.3);
                note(String.format(Locale.ROOT, "%.2f of the messages are lost", world.loss));
                later(() -> world.loss = 0);
            }
            case 12 -> paying = world.any(List.of(0.0, 0.05, 1.0));
            default -> operatorAccepts = !operatorAccepts;
        }
    }

    private End calmDown() {
        note("the faults end");
        pass(Duration.ofSeconds(41));
        paying = 0.5;
        operatorAccepts = true;
        // Twice, since a witness that is heard late must neither be missed nor bring an accepted loss back.
        for (int round = 0; round < 2; round++) {
            int before = world.judge.acknowledged();
            if (!await(() -> world.judge.acknowledged() > before + 3 && !lossIsShown())) {
                Judge.require(isBlocked(), "the group never served again: " + replicas());
                return End.BLOCKED;
            }
            pass(Duration.ofSeconds(15));
        }
        world.leaders().forEach(leader -> world.judge.servesInTheEnd(leader.lastWrite()));
        return End.SERVES;
    }

    private boolean lossIsShown() {
        return world.leaders().stream().anyMatch(leader -> leader.trust.lostHistory());
    }

    private boolean isBlocked() {
        return rollbacks.count() > 0
                && replicas().stream()
                        .anyMatch(replica -> replica.raft.obstacle().isPresent());
    }

    private List<SimulatedReplica> replicas() {
        return world.stores.stream().flatMap(store -> store.replica().stream()).toList();
    }

    private boolean await(BooleanSupplier condition) {
        for (long end = world.time.nanos() + RECOVERY.toNanos(); world.time.nanos() < end; pass(STEP)) {
            if (condition.getAsBoolean()) {
                return true;
            }
        }
        return false;
    }

    private void pass(Duration span) {
        for (long end = world.time.nanos() + span.toNanos(); world.time.nanos() < end; world.time.pass(STEP)) {
            replicas().stream().filter(_ -> world.chance(0.1)).forEach(world.caller::dial);
            world.leaders().forEach(this::call);
        }
    }

    private void call(SimulatedReplica leader) {
        if (operatorAccepts && leader.trust.lostHistory()) {
            leader.run(leader::acceptLoss);
        } else if (world.chance(paying / 2)) {
            world.caller.pay(leader);
        } else if (world.chance(paying)) {
            leader.run(() -> leader.pay(() -> {}));
        }
    }

    private void healArchive() {
        world.archiveDown = false;
        world.archiveSlow = false;
    }

    private void startLater(Machine machine) {
        world.time.after(world.between(10, world.chance(0.2) ? 40_000 : 2_000), () -> {
            if (!machine.isUp()) {
                note(machine, "starts");
                machine.start();
            }
        });
    }

    private void later(Runnable undo) {
        world.time.after(world.between(200, 40_000), undo);
    }

    private void note(Machine machine, String event) {
        note((machine instanceof StoreMachine store ? "replica " + store.id() : "the control node") + " " + event);
    }

    private void note(String event) {
        world.trace(event);
    }
}

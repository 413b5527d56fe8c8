package dev.tallowpay.raft.sim;

import dev.tallowpay.raft.Host;
import dev.tallowpay.raft.Obstacle;
import dev.tallowpay.raft.Placement;
import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.RaftConfig;
import dev.tallowpay.raft.wire.Lineage;
import dev.tallowpay.raft.wire.Message;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One run of one replica's process: the real core, hosted as the store hosts it, on a clock of its own. */
final class Server implements Host {
    private final Group group;
    private final World world;
    private final Machine machine;
    private final int self;
    private final String name;
    private final SimLog log;
    private final Raft raft;
    private final Application application;
    private final Obligations obligations;

    private final int committedAtStart;
    private final double clockRate;
    private long clockOffset;
    private boolean turnEnding;
    private boolean fetching;
    private boolean rejoined;
    private boolean rested;
    private long timers;

    Server(Group group, Machine machine, RaftConfig config, String name, SimLog log, AppState state, Lineage lineage) {
        this.group = group;
        this.machine = machine;
        this.name = name;
        this.log = log;
        world = group.world();
        self = config.self();
        committedAtStart = machine.diskSound() ? 0 : group.judge().committed();
        clockRate = 1 + group.clockSkew() * world.random().nextDouble(-1, 1);
        clockOffset = world.random().nextLong();
        raft = new Raft(
                config, log, state.position(), lineage, this, world.random().split());
        obligations =
                new Obligations(self, raft, log, log.platter(), group.judge().promisesOf(self));
        application = new Application(group.judge(), raft, log, this::nanos, state);
    }

    Raft raft() {
        return raft;
    }

    SimLog log() {
        return log;
    }

    Application application() {
        return application;
    }

    void start() {
        tickLater();
        checkpointLater();
    }

    private void tickLater() {
        tickAfter(Raft.TICK.toNanos() * world.random().nextDouble(0.5, 1.5));
    }

    private void tickAfter(double nanos) {
        long timer = ++timers;
        later((long) (nanos / clockRate), () -> {
            if (timer == timers) {
                tick();
            }
        });
    }

    private void tick() {
        raft.tick();
        check();
        group.countTick();
        Duration rest = group.mayRest() ? raft.rest() : Duration.ZERO;
        rested = rest.isPositive();
        if (rested) {
            tickAfter((double) rest.toNanos());
        } else {
            tickLater();
        }
    }

    /** Makes the state durable and drops the log behind it, eagerly enough that snapshots are common. */
    private void checkpointLater() {
        later(world.between(100, 8_000), () -> {
            AppState state = application.state();
            machine.saveState(state, raft.lineage());
            long through = Math.min(state.position().index(), raft.neededAfter())
                    - world.random().nextInt(40);
            if (through > log.base().index()) {
                log.compact(new Position(through, log.termAt(through)));
            }
            checkpointLater();
        });
    }

    private void later(long nanos, Runnable event) {
        world.after(nanos, () -> machine.run(this, event));
    }

    /** Several events may fall into one turn, and a crash may come before its end. */
    void endTurnSoon() {
        if (!turnEnding) {
            turnEnding = true;
            world.after(world.between(0.01, 0.5), () -> {
                machine.run(this, this::endTurn);
                turnEnding = false;
            });
        }
    }

    private void endTurn() {
        long commit = raft.commitIndex();
        raft.spareAFollower(group.spares());
        raft.flush();
        obligations.flushed(commit);
        if (rested && !raft.rests()) {
            rested = false;
            tickLater();
        }
        check();
        Judge.require(
                machine.foreign() || !raft.obstacle().equals(Optional.of(Obstacle.STRANGER)),
                "a replica refused its own disk");
        if (raft.state() == Raft.State.LEADER) {
            group.judge().leads(raft.term(), name);
        }
        application.advance();
        if (!rejoined && raft.state() != Raft.State.REJOINING) {
            rejoined = true;
            group.judge().rejoined(log, committedAtStart);
        }
        if (!machine.foreign()) {
            group.judge().believesCommitted(raft.lineage().getMembers());
        }
    }

    private void check() {
        if (group.judge().watchesObligations()) {
            obligations.check();
        }
    }

    void replaceBy(int successor) {
        declareLost(IntStream.range(0, successor)
                .filter(earlier -> Seats.THREE.replaces(successor, earlier))
                .boxed()
                .collect(Collectors.toSet()));
    }

    void declareLost(Set<Integer> lost) {
        obligations.toldOfALoss();
        raft.declareLost(lost);
        check();
    }

    /** A pause inside one step, as this process's clock sees it. */
    void skipClock(long nanos) {
        clockOffset += nanos;
    }

    @Override
    public long nanos() {
        return clockOffset + (long) (world.nanos() * clockRate);
    }

    @Override
    public boolean send(int to, Message message) {
        obligations.sends(to, message);
        return peers().contains(to) && group.send(new Group.Letter(self, to, message));
    }

    void receive(int from, Message message) {
        if (peers().contains(from)) {
            obligations.receives(from, message);
            raft.receive(from, message);
            check();
        }
    }

    @Override
    public List<Integer> peers() {
        return machine.peers();
    }

    @Override
    public Placement placement() {
        return machine.placement();
    }

    @Override
    public void needsSnapshot(int source) {
        if (fetching) {
            return;
        }
        fetching = true;
        later(300 * World.MILLIS, () -> fetching = false);
        group.network()
                .send(
                        self,
                        source,
                        () -> group.machine(source).deliver(peer -> {
                            if (!peer.raft.admitted()) {
                                return;
                            }
                            AppState state = peer.application.state();
                            Lineage lineage = peer.raft.lineage();
                            Message chunk = Message.newBuilder()
                                    .setTerm(peer.raft.term())
                                    .build();
                            group.network()
                                    .send(
                                            source,
                                            self,
                                            () -> machine.run(this, () -> {
                                                raft.receive(source, chunk);
                                                later(world.between(1, 200), () -> install(state, lineage));
                                            }));
                        }));
    }

    private void install(AppState state, Lineage lineage) {
        if (state.position().index() > application.state().position().index()) {
            group.countSnapshot();
            machine.saveState(state, lineage);
            application.restore(state);
            raft.restored(state.position(), lineage);
        }
    }

    @Override
    public long delayNanos() {
        return machine.starvedNanos();
    }

    @Override
    public boolean isElsewhere(int replica) {
        return true;
    }
}

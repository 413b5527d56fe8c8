package dev.tallowpay.raft.sim;

import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Simulated machines, their network, and clients that write to and read from all of them. */
final class Group {
    static final int PREFERRED = 0;

    record Letter(int from, int to, Message message) {}

    private final World world;
    private final Network network;
    private final Judge judge;
    private final List<Machine> machines = new ArrayList<>();
    /** Also those that the directory no longer lists. */
    private final Map<Integer, Machine> everyMachine = new TreeMap<>();

    private final double clockSkew;
    private final Layout layout;

    private boolean clientsActive = true;
    private double pausesInAppend;
    private boolean hideAncestry;
    private long snapshots;
    private long ticks;
    private boolean mayRest;
    private boolean spares;
    private Consumer<Letter> eavesdropper = _ -> {};

    /** Each process's clock runs fast or slow by up to {@code clockSkew}, a fraction. */
    Group(long seed, double clockSkew, Layout layout) {
        this.layout = layout;
        judge = new Judge(layout);
        world = new World(seed);
        network = new Network(world);
        this.clockSkew = clockSkew;
        layout.founders().forEach(this::add);
        machines.forEach(Machine::backUp);
        machines.forEach(Machine::start);
        request();
    }

    /** A group that has elected its preferred leader and taken writes for a while. */
    static Group running(long seed) {
        return running(seed, Layout.SHARD);
    }

    static Group running(long seed, Layout layout) {
        Group group = new Group(seed, 0, layout);
        group.world.runFor(1_000 + seed % 50);
        return group;
    }

    Machine add(int holder) {
        Machine machine = new Machine(this, holder);
        machines.add(machine);
        everyMachine.put(holder, machine);
        return machine;
    }

    void remove(Machine machine) {
        machines.remove(machine);
    }

    Layout layout() {
        return layout;
    }

    private void request() {
        long mustSee = judge.lastObserved();
        for (Machine machine : clientsActive ? everyMachine.values() : List.<Machine>of()) {
            if (world.chance(0.7)) {
                machine.deliver(server -> server.application().write(world.between(1, 2_000), () -> {
                    if (world.chance(pausesInAppend)) {
                        server.skipClock(world.between(1, 4_000));
                    }
                }));
            } else {
                machine.deliver(server -> server.application().read(mustSee));
            }
        }
        world.after(world.between(1, 40), this::request);
    }

    /** Takes the check of identity out: no report says which history its sender holds. */
    void hideAncestry() {
        hideAncestry = true;
    }

    boolean send(Letter sent) {
        Letter letter = hideAncestry && sent.message().hasReport() ? withoutAncestry(sent) : sent;
        judge.sent(letter);
        eavesdropper.accept(letter);
        return resend(letter);
    }

    private static Letter withoutAncestry(Letter letter) {
        Message.Builder message = letter.message().toBuilder();
        message.getReportBuilder().clearAncestry();
        return new Letter(letter.from(), letter.to(), message.build());
    }

    boolean resend(Letter letter) {
        return network.send(
                letter.from(),
                letter.to(),
                () -> machine(letter.to()).deliver(peer -> peer.receive(letter.from(), letter.message())));
    }

    void eavesdrop(Consumer<Letter> listener) {
        eavesdropper = listener;
    }

    World world() {
        return world;
    }

    Network network() {
        return network;
    }

    Judge judge() {
        return judge;
    }

    double clockSkew() {
        return clockSkew;
    }

    /** Those in the directory. */
    List<Machine> machines() {
        return machines;
    }

    Machine machine(int number) {
        return Objects.requireNonNull(everyMachine.get(number));
    }

    void setClientsActive(boolean active) {
        clientsActive = active;
    }

    void setPausesInAppend(double probability) {
        pausesInAppend = probability;
    }

    /** The hosts then offer their cores a rest at every tick, however busy they are. */
    void allowRest() {
        mayRest = true;
    }

    boolean mayRest() {
        return mayRest;
    }

    /** The leaders then spare a follower all the time, even while a commit is late. */
    void spareFollowers() {
        spares = true;
    }

    boolean spares() {
        return spares;
    }

    void countTick() {
        ticks++;
    }

    long ticks() {
        return ticks;
    }

    void countSnapshot() {
        snapshots++;
    }

    long snapshots() {
        return snapshots;
    }

    List<Integer> leaders() {
        return machines.stream()
                .filter(machine -> machine.is(Raft.State.LEADER))
                .map(Machine::self)
                .toList();
    }

    /** The longest time without an acknowledged write, in the next {@code millis}. */
    long longestOutageMillis(long millis) {
        long longest = 0;
        long quiet = 0;
        for (long elapsed = 0; elapsed < millis; elapsed++) {
            long before = judge.lastAcknowledgedWrite();
            world.runFor(1);
            quiet = judge.lastAcknowledgedWrite() > before ? 0 : quiet + 1;
            longest = Math.max(longest, quiet);
        }
        return longest;
    }

    /** Stops the clients, and requires that all replicas end with every acknowledged write. */
    void settle() {
        clientsActive = false;
        world.runFor(3_000);
        for (Machine machine : machines) {
            Judge.require(!machine.is(Raft.State.REJOINING), "a replica never rejoined");
            Judge.require(machine.ready(), "a replica never got its vote");
            machine.deliver(server -> judge.holdsEveryWrite(server.application().state()));
        }
    }
}

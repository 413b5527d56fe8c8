package dev.tallowpay.store.trust;

import com.google.protobuf.ByteString;
import dev.tallowpay.control.node.Contact;
import dev.tallowpay.control.node.NodeAgent;
import dev.tallowpay.control.node.Replica;
import dev.tallowpay.control.wire.Envelope;
import dev.tallowpay.control.wire.ReplicaReport;
import dev.tallowpay.raft.Host;
import dev.tallowpay.raft.Openings;
import dev.tallowpay.raft.Placement;
import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.RaftConfig;
import dev.tallowpay.raft.fence.Fence;
import dev.tallowpay.raft.log.Disk;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.raft.wire.Entry;
import dev.tallowpay.raft.wire.Message;
import dev.tallowpay.store.settlement.Agreement;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One run of a replica: the real Raft core, {@link Trust} and agent, joined as the store joins them, around a state that only lists its writes. */
final class SimulatedReplica implements Host, Trust.Host {
    private static final List<Integer> VOTERS = RaftConfig.DEFAULT_FOUNDERS;
    private static final Agreement ALONE = new Agreement(1, 0, List.of(), List.of(), List.of());

    final Raft raft;
    final Trust trust;
    final Watermark watermark;

    private final StoreMachine machine;
    private final World world;
    private final TrustReports reports;
    private final NodeAgent agent;
    private final List<Integer> checksums = new ArrayList<>();
    private final Map<Position, Consumer<Write>> proposed = new HashMap<>();

    private Position applied = Position.ORIGIN;
    private String traced = "";
    private Write lastWrite = Write.NONE;

    SimulatedReplica(StoreMachine machine, boolean mayBegin) throws IOException {
        this.machine = machine;
        world = machine.world;
        StoreMachine.Data data = machine.data;
        while (applied.index() < data.flushedIndex) {
            applyNext();
        }
        watermark = new Watermark(machine.watermark, data.lastWrite, new Disk() {}, this::checksumOf);
        raft = new Raft(
                new RaftConfig(
                        machine.id(), VOTERS, mayBegin, world.votesOut ? Duration.ofSeconds(8) : Duration.ofMinutes(9)),
                data.log,
                applied,
                Openings.through(data.lineage, data.log.last().index()),
                this,
                world.random.split());
        var marks = new ArchivedMarks(
                world.archive.marks(() -> world.archiveDown || machine.cutOff),
                machine.loop,
                machine.loop,
                call -> machine.loop.after(
                        world.archiveSlow ? world.between(1_000, 40_000) : world.between(1, 200), call));
        trust = new Trust(machine.id(), raft, watermark, marks, this, world.random.split());
        reports = new TrustReports(trust, watermark, this);
        agent = new NodeAgent(
                world.environmentOf(machine),
                Contact.BY_VIEW,
                machine.node.getId(),
                machine.viewCache(machine.view),
                new ReportingNode(this));
        machine.loop.every(world.between(500, 10_000), () -> data.flushedIndex = applied.index());
    }

    boolean isAwake() {
        return machine.loop.running();
    }

    boolean isReachable() {
        return !machine.cutOff;
    }

    Write lastWrite() {
        return lastWrite;
    }

    /** As a turn of its loop. */
    void run(Runnable event) {
        machine.run(event);
    }

    void tick() {
        raft.tick();
        trust.tick();
        agent.tick();
    }

    void receive(Envelope envelope) {
        agent.receive(envelope);
    }

    /** A payment under a new key. */
    void pay(Runnable answered) {
        if (isOpen() && trust.passesNewKeys() && raft.hasRoom()) {
            propose(write -> {
                world.judge.acknowledged(write);
                answered.run();
            });
        }
    }

    void acceptLoss() {
        if (raft.hasRoom() && trust.accept(false)) {
            world.trace("replica %s logs an acceptance after %s".formatted(machine.id(), lastWrite));
            world.judge.accepting(lastWrite);
            propose(_ -> {}, world.judge.nextAcceptance());
        }
    }

    private void propose(Consumer<Write> applied) {
        propose(applied, world.judge.nextPayment());
    }

    private void propose(Consumer<Write> applied, String command) {
        ByteString payload = Batch.newBuilder()
                .addCommands(ByteString.copyFromUtf8(command))
                .build()
                .toByteString();
        proposed.put(new Position(raft.propose(payload), raft.term()), applied);
    }

    void advance() {
        traceChange();
        trust.checkLead();
        raft.flush();
        proposed.keySet().removeIf(entry -> entry.term() != raft.term() || raft.state() != Raft.State.LEADER);
        if (raft.admitted()) {
            machine.data.lineage = raft.lineage();
            watermark.follow(raft.lineage(), raft.commitIndex());
        }
        while (applied.index() < raft.commitIndex()) {
            if (applyNext()) {
                watermark.raise(applied);
                watermark.save();
                proposed.getOrDefault(applied, _ -> {}).accept(lastWrite);
            }
        }
        watermark.save();
        if (isOpen() && trust.lostHistory()) {
            world.judge.reportsLoss(lastWrite);
        }
    }

    private void traceChange() {
        String now = World.TRACED
                ? raft.state() + " in term " + raft.term() + (isOpen() ? " " + trust.passesNewKeys() : "")
                : "";
        if (!now.equals(traced)) {
            traced = now;
            world.trace("  " + this);
        }
    }

    /** Returns whether it was a write. */
    private boolean applyNext() {
        long index = applied.index() + 1;
        Entry entry = machine.data.log.read(index, index, 1).getFirst();
        applied = new Position(index, entry.getTerm());
        checksums.add(Openings.markOf(index, entry).getPayloadCrc32C());
        List<ByteString> commands = Fence.open(entry.getPayload()).getCommandsList();
        if (!commands.isEmpty()) {
            lastWrite = world.judge.applied(commands.getFirst().toStringUtf8(), checksums.getLast(), lastWrite);
        }
        return !commands.isEmpty();
    }

    private OptionalInt checksumOf(long index) {
        return index < 1 || index > checksums.size()
                ? OptionalInt.empty()
                : OptionalInt.of(checksums.get((int) index - 1));
    }

    boolean hasNews() {
        return reports.hasNews();
    }

    ReplicaReport.Builder report() {
        return reports.addTo(Replica.reportOn(raft), applied);
    }

    @Override
    public String toString() {
        return "replica %s is %s in term %s after %s, with the log at %s and the watermark at %s, %s, awaits %s, obstacle %s"
                .formatted(
                        machine.id(),
                        raft.state(),
                        raft.term(),
                        lastWrite,
                        logEnd(),
                        watermark.position(),
                        trust.lostHistory() ? "with a loss" : "without a loss",
                        trust.awaited(),
                        raft.obstacle());
    }

    @Override
    public Position logBase() {
        return machine.data.log.base();
    }

    @Override
    public Position logEnd() {
        return machine.data.log.last();
    }

    @Override
    public boolean isOpen() {
        return raft.serving() && applied.index() >= raft.openingIndex();
    }

    @Override
    public Agreement agreement() {
        return ALONE;
    }

    @Override
    public int shards() {
        return 1;
    }

    @Override
    public long wallMillis() {
        return world.wallMillis();
    }

    @Override
    public long nanos() {
        return world.time.nanos();
    }

    @Override
    public List<Integer> peers() {
        return IntStream.range(0, VOTERS.size())
                .filter(id -> id != machine.id())
                .boxed()
                .toList();
    }

    @Override
    public Placement placement() {
        return Placement.of(VOTERS);
    }

    @Override
    public boolean send(int to, Message plain) {
        Message message = trust.annotate(plain);
        StoreMachine peer = world.stores.get(to);
        return world.send(machine, peer, () -> {
            SimulatedReplica receiver = peer.replica().orElseThrow();
            receiver.trust.hear(machine.id(), message);
            receiver.raft.receive(machine.id(), message);
        });
    }

    /** No log is compacted, so only a state that a replica has to give up brings this about. */
    @Override
    public void needsSnapshot(int source) {}

    @Override
    public long delayNanos() {
        return trust.lacksArchive() ? Duration.ofSeconds(1).toNanos() : 0;
    }
}

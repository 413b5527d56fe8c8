package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.acknowledge;
import static dev.tallowpay.store.state.Build.command;
import static dev.tallowpay.store.state.Build.pull;
import static dev.tallowpay.store.state.Build.seal;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.Deliver;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Pulled;
import dev.tallowpay.store.api.Receipt;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Move;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Shipment;
import dev.tallowpay.store.api.v4.ShipmentReceipt;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.moves.Holdings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Groups that pass slots on under load. Every command of a move or of settlement may be lost, repeated, or come arbitrarily
 * late, and a leader may fail between any two. A relay that dies is a lost message.
 */
final class MoveSimulation implements AutoCloseable {
    private static final int SHARDS = 4;
    private static final int STEPS = 2500;

    /** The source opens a copy, the target takes that, and the source hears of it. */
    private static final int HOPS_TO_THAW = 3;

    private record Message(int to, Request request) {}

    private final Scratch scratch = Scratch.create();
    private final Random random;
    private final UnaryOperator<Request> relays;
    private final List<SimulatedGroup> groups = new ArrayList<>();
    private final MoveCallers callers;
    private final List<Message> inFlight = new ArrayList<>();
    private final List<Message> stragglers = new ArrayList<>();
    private final List<Path> cut = new ArrayList<>();
    /** Failures are aimed at the moments when most is at stake. */
    private @Nullable Shipment justShipped;

    /** Every shipment that was made, by its copy and in order. */
    private final Map<Long, Set<Message>> copies = new HashMap<>();

    private int grantsToBreak;
    private int grants;
    private boolean quiet;
    private boolean checksCuts = true;

    /** @param relays what they do to each command; anything but the identity plants a bug */
    MoveSimulation(long seed, UnaryOperator<Request> relays) throws IOException {
        this(seed, relays, KnownCommands.NEWEST_FORMAT);
    }

    MoveSimulation(long seed, UnaryOperator<Request> relays, int format) throws IOException {
        this.relays = relays;
        random = new Random(new SplittableRandom(seed).nextLong());
        callers = new MoveCallers(random, format);
        int founders = random.nextInt(1, 3);
        for (int shard = 0; shard < SHARDS; shard++) {
            groups.add(new SimulatedGroup(scratch, random, shard, founders, format));
        }
        for (Request write : MoveCallers.stocking()) {
            groups.forEach(group -> callers.check(write, group.ask(write)));
        }
    }

    List<SimulatedGroup> groups() {
        return groups;
    }

    /** The run is the same, but a cut whose books do not balance does not end it. */
    void leaveCutsUnchecked() {
        checksCuts = false;
    }

    /** Goes on until the next so many grants have each been {@linkplain #breakCopy broken}. */
    void runBreakingCopies(int count) throws IOException {
        grantsToBreak = count;
        for (int step = 0; grantsToBreak > 0; step++) {
            assertThat(step).as("steps without enough grants").isLessThan(10 * STEPS);
            step(200);
        }
        finish();
    }

    /** Returns how many grants were carried. */
    int run() throws IOException {
        int calm = random.nextInt(100, 400);
        for (int step = 0; step < STEPS; step++) {
            step(calm);
        }
        finish();
        return grants;
    }

    /** @param calm the mean number of steps between failures at random times */
    private void step(int calm) throws IOException {
        int shard = random.nextInt(SHARDS);
        if (random.nextInt(calm) == 0) {
            groups.get(shard).fail();
        } else if (justShipped != null && random.nextInt(8) == 0) {
            groups.get(random.nextInt(4) == 0 ? justShipped.getTarget() : justShipped.getSource())
                    .fail();
            justShipped = null;
        } else if (random.nextInt(100) == 0) {
            beginAMove(shard);
        } else if (random.nextInt(cut.isEmpty() ? 600 : 3) == 0) {
            takeCutFurther();
        } else if (random.nextInt(100) == 0) {
            groups.get(shard).ask(seal());
        } else if (random.nextInt(12) == 0) {
            startRelay(shard);
        } else if (random.nextInt(25) == 0 && !stragglers.isEmpty()) {
            carry(straggler(), true);
        } else if (!inFlight.isEmpty()) {
            carryOrBreak(inFlight.remove(random.nextInt(inFlight.size())));
        } else {
            commitAmidWrites(shard, List.of());
        }
        callers.holderOf(MoveCallers.ALL.get(random.nextInt(MoveCallers.ALL.size())), groups);
    }

    @Override
    public void close() throws IOException {
        groups.forEach(SimulatedGroup::close);
        scratch.close();
    }

    /** Of some owners' slots among empty ones, so that they fall into several slices. */
    private void beginAMove(int source) {
        IntStream used =
                MoveCallers.ALL.stream().filter(_ -> random.nextInt(3) == 0).mapToInt(Placement::slotOf);
        Slots slots = Slots.of(IntStream.concat(used, random.ints(Holdings.SLICE * 2, 0, Placement.SLOTS)));
        Move.Builder move = Move.newBuilder()
                .setTarget((source + random.nextInt(1, SHARDS)) % SHARDS)
                .setSlots(slots.toBytes());
        inFlight.add(new Message(source, Build.step(move.build())));
    }

    private Message straggler() {
        int latest = Math.min(stragglers.size(), random.nextBoolean() ? 8 : 100);
        return stragglers.get(stragglers.size() - 1 - random.nextInt(latest));
    }

    private void startRelay(int source) {
        Pulled pulled = groups.get(source).ask(pull(0)).getFindings().getPulled();
        for (Parcel parcel : Stream.concat(pulled.getParcelsList().stream(), pulled.getComparisonsList().stream())
                .toList()) {
            Deliver.Builder deliver = Deliver.newBuilder().addParcels(parcel).setEpoch(random.nextLong() | 1);
            inFlight.add(new Message(
                    parcel.getDestination(), command(Command.newBuilder().setDeliver(deliver))));
        }
        advance(source, ShipmentReceipt.getDefaultInstance());
    }

    private void advance(int source, ShipmentReceipt receipt) {
        inFlight.add(new Message(source, Build.step(receipt)));
    }

    private void carryOrBreak(Message message) throws IOException {
        if (grantsToBreak > 0 && isGrant(message)) {
            grantsToBreak--;
            breakCopy(message.request().getCommand().getMove().getTake());
        } else {
            carry(message, true);
        }
    }

    private static boolean isGrant(Message message) {
        return !message.request().getCommand().getMove().getTake().getGranted().isEmpty();
    }

    /**
     * The grant is held up, and the source changes its leader, thaws the slice and goes on writing. Then the whole old copy
     * arrives again, or a cut pairs the source as it was with the target after the next grant. Chance seldom draws all that.
     */
    private void breakCopy(Shipment grant) throws IOException {
        List<Message> postponed = List.copyOf(inFlight);
        inFlight.clear();
        List<Path> checkpoints = new ArrayList<>();
        for (SimulatedGroup group : groups) {
            checkpoints.add(group.checkpoint());
        }
        groups.get(grant.getSource()).fail();
        crowd(grant.getSource());
        advance(grant.getSource(), ShipmentReceipt.getDefaultInstance());
        for (int hop = 0; hop < HOPS_TO_THAW && !inFlight.isEmpty(); hop++) {
            carry(inFlight.removeFirst(), false);
        }
        crowd(grant.getSource());
        if (grantsToBreak % 2 == 0) {
            List.copyOf(copies.getOrDefault(grant.getCopy(), Set.of())).forEach(old -> carry(old, false));
        } else {
            for (boolean granted = false; !granted && !inFlight.isEmpty(); ) {
                granted = isGrant(inFlight.getFirst());
                carry(inFlight.removeFirst(), false);
            }
            checkpoints.set(grant.getTarget(), groups.get(grant.getTarget()).checkpoint());
            checkBooks(checkpoints);
        }
        MoveCallers.ALL.forEach(owner -> callers.holderOf(owner, groups));
        inFlight.addAll(postponed);
    }

    private void crowd(int shard) {
        for (int entry = 0; entry < 300; entry++) {
            commitAmidWrites(shard, List.of());
        }
    }

    private void carry(Message message, boolean lossy) {
        if (lossy && random.nextInt(4) == 0) {
            stragglers.add(message);
            if (random.nextInt(4) == 0) {
                return;
            }
        }
        Answer answer = commitAmidWrites(message.to(), List.of(relays.apply(message.request())));
        assertThat(answer.getInvalid())
                .as("%s", message.request().getKindCase())
                .isEmpty();
        Shipment shipment = answer.getMove().hasShipment()
                ? answer.getMove().getShipment()
                : message.request().getCommand().getMove().getTake();
        justShipped = shipment.getCaughtUp() || !shipment.getGranted().isEmpty() ? shipment : null;
        if (lossy && random.nextInt(20) == 0) {
            return;
        }
        if (answer.getMove().getShipment().getCopy() != 0) {
            grants += answer.getMove().getShipment().getGranted().isEmpty() ? 0 : 1;
            inFlight.add(new Message(
                    answer.getMove().getShipment().getTarget(),
                    Build.step(answer.getMove().getShipment())));
            copies.computeIfAbsent(answer.getMove().getShipment().getCopy(), _ -> new LinkedHashSet<>())
                    .add(inFlight.getLast());
        } else if (answer.getMove().hasReceipt()) {
            advance(
                    message.request().getCommand().getMove().getTake().getSource(),
                    answer.getMove().getReceipt());
        } else if (answer.hasReceipts()) {
            Receipt receipt = answer.getReceipts().getReceipts(0);
            inFlight.add(new Message(receipt.getSource(), acknowledge(List.of(receipt))));
        }
    }

    /** Callers write to any group, as under any map, and share log entries with the relays. */
    private Answer commitAmidWrites(int shard, List<Request> relayed) {
        List<Request> writes = Stream.generate(callers::write)
                .limit(quiet ? 0 : random.nextInt(5))
                .toList();
        List<Request> entry = new ArrayList<>(writes);
        int place = random.nextInt(entry.size() + 1);
        entry.addAll(place, relayed);
        List<Answer> answers = new ArrayList<>(groups.get(shard).commit(entry));
        Answer answer = relayed.isEmpty() ? Answer.getDefaultInstance() : answers.remove(place);
        for (int i = 0; i < writes.size(); i++) {
            callers.check(writes.get(i), answers.get(i));
        }
        return answer;
    }

    /** Checkpoints of different moments. Either they are seen not to fit, or the books balance. */
    private void takeCutFurther() throws IOException {
        cut.add(groups.get(cut.size()).checkpoint());
        if (cut.size() == SHARDS) {
            if (checksCuts) {
                checkBooks(cut);
            }
            cut.clear();
        }
    }

    private void checkBooks(List<Path> checkpoints) throws IOException {
        assertThat(TrialBalance.of(checkpoints, groups).orElse(0))
                .as("money in a cut")
                .isZero();
    }

    /** Once nothing fails any more, every move ends and every credit arrives. */
    private void settle() {
        for (int round = 0; round < 3 * SHARDS; round++) {
            IntStream.range(0, SHARDS).forEach(this::startRelay);
            while (!inFlight.isEmpty()) {
                carry(inFlight.removeFirst(), false);
            }
            quiet = true;
        }
    }

    private void finish() throws IOException {
        settle();
        MoveCallers.ALL.forEach(owner -> assertThat(callers.holderOf(owner, groups))
                .as("the holder of %s", owner)
                .isPresent());
        Map<String, SimulatedGroup> holders = new HashMap<>();
        MoveCallers.ALL.forEach(
                owner -> holders.put(owner, callers.holderOf(owner, groups).orElseThrow()));
        callers.windUp(groups);
        settle();
        callers.expire(groups);
        settle();
        callers.checkSettled(owner -> requireNonNull(holders.get(owner)));
        callers.sendFees(groups);
        settle();
        callers.checkFees(groups);
        cut.clear();
        for (SimulatedGroup group : groups) {
            assertThat(group.ask(Build.step(Move.getDefaultInstance()))
                            .getMove()
                            .getGiving()
                            .hasLeft())
                    .isFalse();
            cut.add(group.checkpoint());
        }
        assertThat(TrialBalance.of(cut, groups)).hasValue(0);
    }
}

package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Archived;
import dev.tallowpay.store.api.v4.Bar;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Move;
import dev.tallowpay.store.api.v4.ObjectRef;
import dev.tallowpay.store.api.v4.Reprieve;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Shipment;
import dev.tallowpay.store.api.v4.ShipmentReceipt;
import dev.tallowpay.store.history.History;
import dev.tallowpay.store.history.LocalSegment;
import dev.tallowpay.store.history.SectionSource;
import dev.tallowpay.store.requests.FlatCheckout;
import dev.tallowpay.store.requests.RequestChecks;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The leaders of a shard and of one that is added to it, under every kind of request. They seal often, keep no archived
 * history, and write down their logs with their answers.
 */
final class BusyShards implements AutoCloseable {
    static final int FOUNDERS = 1;

    /** They have orders on both sides of the move. */
    private static final List<String> MOVERS = List.of("merchant:m", "shopper:a", "shopper:d");

    /** @param searchableBefore by the leader's history, after the entry */
    record Logged(LogEntry entry, List<Answer> answers, long searchableBefore) {}

    private final Map<ByteString, byte[]> archive = new ConcurrentHashMap<>();
    private final Random random;
    private final RandomRequests requests;
    private final boolean asReleased;
    private final List<Led> shards = new ArrayList<>();
    private ShipmentReceipt receipt = ShipmentReceipt.getDefaultInstance();
    private long millis;

    BusyShards(Path folder, Random random, int format, boolean asReleased) throws IOException {
        this.random = random;
        this.asReleased = asReleased;
        requests = new RandomRequests(random, format);
        for (int number = 0; number < 2; number++) {
            shards.add(new Led(folder.resolve("leader-" + number), number, format));
        }
    }

    List<Led> all() {
        return shards;
    }

    void run(int steps) throws IOException {
        for (int step = 0; step < steps; step++) {
            millis += random.nextInt(150);
            List<Request> writes =
                    Stream.generate(this::request).limit(random.nextInt(1, 6)).toList();
            for (Led shard : shards) {
                List<Answer> answers = shard.commit(writes);
                for (int i = 0; i < writes.size(); i++) {
                    requests.observe(writes.get(i), answers.get(i));
                }
            }
            int source = random.nextInt(2);
            settle(shards.get(source), shards.get(1 - source));
            shards.get(source).sometimesKeepHouse();
            if (step == steps / 2) {
                Slots slots = Slots.of(MOVERS.stream().mapToInt(Placement::slotOf));
                shards.getFirst()
                        .commit(Build.step(Move.newBuilder()
                                .setTarget(1)
                                .setSlots(slots.toBytes())
                                .build()));
            } else if (step > steps / 2 && step % 5 == 0) {
                carryAShipment();
            }
        }
    }

    @Override
    public void close() {
        shards.forEach(shard -> shard.leader.close());
    }

    private Request request() {
        Command.Builder command = Command.newBuilder();
        switch (random.nextInt(400)) {
            case 0 -> command.setFenceAll(random.nextLong(1_000));
            case 1 -> command.setReprieve(Reprieve.newBuilder().addMerchants("n"));
            case 2 -> {
                Bar.Builder bar = command.getBarBuilder().setSeed(random.nextLong());
                bar.addItemsBuilder().setMerchant("m").setSku("a").setBeforeMs(SimulatedGroup.CLOCK_MILLIS + millis);
            }
            default -> {
                return requests.write();
            }
        }
        return Build.command(command);
    }

    private static void settle(Led source, Led destination) {
        for (Parcel parcel :
                source.leader.ask(Build.pull(0)).getFindings().getPulled().getParcelsList()) {
            Answer receipts = destination.commit(Build.deliver(parcel));
            source.commit(Build.acknowledge(receipts.getReceipts().getReceiptsList()));
        }
    }

    private void carryAShipment() {
        Shipment shipment =
                shards.getFirst().commit(Build.step(receipt)).getMove().getShipment();
        if (shipment.getCopy() != 0) {
            receipt = shards.getLast().commit(Build.step(shipment)).getMove().getReceipt();
        }
    }

    /** What 0.6.0 logged in its place. */
    private static byte[] withoutAStandIn(byte[] command) {
        if (FlatCheckout.of(command, new FieldWriter()) != null) {
            return command;
        }
        Request logged = RequestChecks.parse(command);
        boolean standsIn = logged.getRecalled().getOrderList().stream().anyMatch(event -> event.getSequence() == 0);
        return standsIn ? logged.toBuilder().clearRecalled().build().toByteArray() : command;
    }

    /** One shard, as its leader has it. */
    final class Led {
        final int number;
        final Replica leader;
        final List<Logged> log = new ArrayList<>();
        private long term = 1;

        private Led(Path folder, int number, int format) throws IOException {
            this.number = number;
            SectionSource source = (object, offset, bytes, _) ->
                    Arrays.copyOfRange(bytesOf(object), (int) offset, (int) offset + bytes);
            leader = new Replica(
                    folder,
                    number,
                    FOUNDERS,
                    Replica.ROOMY,
                    (files, saved, budget) ->
                            PromptHistory.around(Histories.with(source).open(files, saved, budget)));
            leader.stamp(format);
        }

        /** Whether the archive has the very bytes of another replica's segment. */
        boolean archived(LocalSegment segment) throws IOException {
            return segment.isIn(
                    new ByteArrayInputStream(bytesOf(segment.record().getObject())));
        }

        private byte[] bytesOf(ObjectRef object) {
            return Objects.requireNonNull(archive.get(object.getSha256()));
        }

        private Answer commit(Request command) {
            return commit(List.of(command)).getFirst();
        }

        private List<Answer> commit(List<Request> commands) {
            List<byte[]> prepared = commands.stream()
                    .map(leader::prepare)
                    .map(command -> asReleased ? withoutAStandIn(command) : command)
                    .toList();
            var entry = new LogEntry(log.size() + 1, term, millis, SimulatedGroup.CLOCK_MILLIS + millis, prepared);
            List<Answer> answers =
                    leader.apply(entry, true).stream().map(Replica::response).toList();
            log.add(new Logged(entry, answers, history().searchableBefore()));
            return answers;
        }

        private void sometimesKeepHouse() throws IOException {
            switch (random.nextInt(60)) {
                case 0, 1, 2, 3, 4, 5 -> {
                    commit(Build.seal());
                    archiveAll();
                }
                // A leader finds open holds in what it has flushed.
                case 6, 7, 8, 9 -> Plants.scan(leader.state());
                case 10 -> term++;
                default -> {}
            }
        }

        private void archiveAll() throws IOException {
            for (LocalSegment segment : history().localSegments()) {
                archive.put(segment.copy().getSha256(), Files.readAllBytes(segment.file()));
                Archived.Builder archived = Archived.newBuilder()
                        .setSegment(segment.id())
                        .addAllGaps(segment.copy().getGapsList())
                        .setObject(ObjectRef.newBuilder()
                                .setGroup(number)
                                .setSha256(segment.copy().getSha256())
                                .setBytes(segment.copy().getBytes()));
                commit(Build.command(Command.newBuilder().setArchived(archived)));
                history().dropLocalCopy(segment.id());
                history().awaitChanges();
            }
        }

        private History history() {
            return leader.state().history().orElseThrow();
        }
    }
}

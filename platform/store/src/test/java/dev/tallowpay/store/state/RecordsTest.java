package dev.tallowpay.store.state;

import static dev.tallowpay.store.format.KnownCommands.RECORD_FORMAT;
import static dev.tallowpay.store.state.Build.acknowledge;
import static dev.tallowpay.store.state.Build.deliver;
import static dev.tallowpay.store.state.Build.pull;
import static dev.tallowpay.store.state.Build.seal;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.raft.fence.Fence;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.requests.RequestChecks;
import dev.tallowpay.store.requests.RequestHeads;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log of records does exactly what a log of the callers' own requests does. */
class RecordsTest {
    private static final int STEPS = 1_100;

    /** One group twice: with a leader's commands in its log, and with the requests as they were sent. */
    private record Twins(Replica logged, Replica sent) {}

    private final List<Parcel> inFlight = new ArrayList<>();
    private int step;
    private int records;
    private int packedParcels;

    /** The groups enter the formats one after the other, while parcels come late and again. */
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void throughTheRiseOfTheFormatWithNoticesInFlight(long seed, @TempDir Path dir) throws IOException {
        Random random = new Random(seed);
        RandomRequests earlier = new RandomRequests(random, RECORD_FORMAT - 1);
        RandomRequests later = new RandomRequests(random, RECORD_FORMAT);
        int[] rises = {random.nextInt(50, 400), random.nextInt(50, 400)};
        int[] laterRises = {random.nextInt(400, 500), random.nextInt(400, 500)};
        try (Replica a = new Replica(dir.resolve("a"), 0, 2);
                Replica b = new Replica(dir.resolve("b"), 0, 2);
                Replica c = new Replica(dir.resolve("c"), 1, 2);
                Replica d = new Replica(dir.resolve("d"), 1, 2)) {
            List<Twins> groups = List.of(new Twins(a, b), new Twins(c, d));
            for (step = 0; step < STEPS; step++) {
                RandomRequests requests = step < 2 * STEPS / 3 ? earlier : later;
                List<Request> writes = Stream.generate(requests::write).limit(4).toList();
                for (int number = 0; number < groups.size(); number++) {
                    Twins group = groups.get(number);
                    int format = step < rises[number]
                            ? RECORD_FORMAT - 1
                            : step < laterRises[number] ? RECORD_FORMAT : KnownCommands.PACKED_LOG_FORMAT;
                    group.logged().stamp(format);
                    group.sent().stamp(format);
                    List<Answer> answers = commit(group, random.nextInt(200) == 0 ? List.of(seal()) : writes);
                    for (int i = 0; i < answers.size(); i++) {
                        requests.observe(writes.get(i), answers.get(i));
                    }
                }
                settle(groups, random);
            }
            groups.forEach(RecordsTest::compareDigests);
        }
        assertThat(records).isGreaterThan(500);
        assertThat(packedParcels).isGreaterThan(100);
    }

    private void settle(List<Twins> groups, Random random) {
        Twins source = groups.get(random.nextInt(groups.size()));
        List<Parcel> parcels = parcelsOf(source.logged());
        assertThat(parcels).isEqualTo(parcelsOf(source.sent()));
        inFlight.addAll(parcels);
        while (inFlight.size() > 3) {
            Parcel parcel = inFlight.remove(random.nextInt(inFlight.size()));
            Answer answer = commit(groups.get(parcel.getDestination()), List.of(deliver(parcel)))
                    .getFirst();
            assertThat(answer.getReceipts().getReceipts(0).getRecollection().getReceivedList())
                    .as("a send that comes again is no fork")
                    .hasSize(1);
            if (random.nextBoolean()) {
                commit(
                        groups.get(parcel.getSource()),
                        List.of(acknowledge(answer.getReceipts().getReceiptsList())));
            }
        }
    }

    private static List<Parcel> parcelsOf(Replica source) {
        return source.ask(pull(0)).getFindings().getPulled().getParcelsList();
    }

    private List<Answer> commit(Twins group, List<Request> requests) {
        List<byte[]> commands = requests.stream().map(group.logged()::prepare).toList();
        commands.forEach(command -> count(command, group.logged().state().format()));
        List<Answer> answers = apply(
                group.logged(),
                Entries.commandsInTime(Fence.open(Payloads.of(
                        Batch.newBuilder().setFormat(group.logged().state().format()), commands))));
        assertThat(answers)
                .isEqualTo(apply(
                        group.sent(),
                        requests.stream().map(Request::toByteArray).toList()));
        return answers;
    }

    private void count(byte[] command, int format) {
        if (RequestHeads.isCommand(command)) {
            boolean packed = RequestChecks.parse(command).getCommand().getDeliver().getParcelsList().stream()
                    .anyMatch(parcel -> !parcel.getPacked().isEmpty());
            packedParcels += packed ? 1 : 0;
            assertThat(KnownCommands.OF_THIS_BUILD.unknownIn(command, Math.max(format, RECORD_FORMAT - 1)))
                    .isEmpty();
        } else {
            records++;
            assertThat(format).isGreaterThanOrEqualTo(RECORD_FORMAT);
        }
    }

    private List<Answer> apply(Replica replica, List<byte[]> commands) {
        LogEntry entry = new LogEntry(
                replica.state().appliedIndex() + 1, 1, 20L * step, 1_800_000_000_000L + 70L * step, commands);
        return replica.apply(entry, true).stream().map(Replica::response).toList();
    }

    private static void compareDigests(Twins group) {
        Plants.scan(group.logged().state());
        Plants.scan(group.sent().state());
        assertThat(group.logged().state().report().getDigestsList())
                .hasSizeGreaterThan(4)
                .isEqualTo(group.sent().state().report().getDigestsList());
    }
}

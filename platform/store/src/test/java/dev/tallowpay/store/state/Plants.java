package dev.tallowpay.store.state;

import static org.awaitility.Awaitility.await;

import dev.tallowpay.store.digest.wire.Digest;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Changes a closed state so that every checksum still holds, and takes the digests that should show it. */
public final class Plants {
    private Plants() {}

    /** As if the key had never been settled. */
    public static void forgetKey(Path root, String owner, String key) throws IOException {
        inTable(root, table -> table.delete(StorageKeys.onceKey(StorageKeys.owner(owner), key)));
    }

    static void inTable(Path root, Consumer<Table> change) throws IOException {
        try (Database database = Database.open(StateFiles.live(root), Replica.ROOMY);
                Arena memory = Arena.ofConfined()) {
            Table table = new Table(database, memory);
            change.accept(table);
            database.add(table.beginFlush());
        }
    }

    /** The fact must keep its length. */
    static void inFirstFact(Path root, UnaryOperator<Fact> change) throws IOException {
        Path file = Mishaps.largest(StateFiles.live(root), JournalFiles.SUFFIX);
        byte[] bytes = Files.readAllBytes(file);
        Packer record = new Packer();
        change.apply(Fact.unpack(Frames.recordOf(bytes), 0)).pack(record, 0);
        replaceFirstRecord(file, record);
    }

    static void firstFactOfKind(Path root, int kind) throws IOException {
        Path file = Mishaps.largest(StateFiles.live(root), JournalFiles.SUFFIX);
        byte[] record = new Unpacker(Files.readAllBytes(file)).counted();
        replaceFirstRecord(file, new Packer().unsigned(kind).raw(record, 1, record.length));
    }

    private static void replaceFirstRecord(Path file, Packer record) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        Packer frame = new Packer();
        Frames.pack(frame, record, 0);
        System.arraycopy(Arrays.copyOf(frame.array(), frame.size()), 0, bytes, 0, frame.size());
        Files.write(file, bytes);
    }

    /** Of all that it holds now. */
    static List<Digest> scan(StateMachine state) {
        await().pollInSameThread()
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(2))
                .atMost(Duration.ofMinutes(1))
                .until(() -> {
                    state.beginScan();
                    return !state.report().getMissed();
                });
        awaitScan(state);
        return state.report().getDigestsList().stream()
                .filter(digest -> digest.getPart() != Digest.Part.EFFECTS && digest.getIndex() == state.appliedIndex())
                .toList();
    }

    static void awaitScan(StateMachine state) {
        await().pollInSameThread()
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(2))
                .atMost(Duration.ofMinutes(1))
                .until(() -> !state.report().getScanning());
    }
}

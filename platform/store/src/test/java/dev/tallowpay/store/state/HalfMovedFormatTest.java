package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.lookUpKey;
import static dev.tallowpay.store.state.Build.once;
import static dev.tallowpay.store.state.Build.transfer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.Decision;
import dev.tallowpay.store.api.Shipment;
import dev.tallowpay.store.api.StoreRequest;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two states of format 3 in the middle of a move, and a grant that is only in the target's log. If this fails, the change would
 * strand existing data. It needs a new format version, not a new sample.
 */
class HalfMovedFormatTest {
    private static final String SAMPLE = "src/test/resources/format-3.zip";
    private static final String GRANT = "grant";
    private static final int PAYERS = 100;

    @Test
    void aMoveThatWasStoredHalfDoneEnds(@TempDir Path dir) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(Path.of(SAMPLE))) {
            copy(zip.getPath("/"), dir);
        }
        try (Replica source = new Replica(dir.resolve("0"), 0, 1);
                Replica target = new Replica(dir.resolve("1"), 1, 1)) {
            StoreRequest grant = StoreRequest.parseFrom(Files.readAllBytes(dir.resolve(GRANT)));
            Carrier carrier = new Carrier(source, target);
            assertThat(carrier.deliver(grant.getShipment()).getTaken()).isTrue();
            carrier.finish();
            for (int i = 0; i < PAYERS; i++) {
                assertThat(target.balance(payer(i))).isEqualTo(-3L * i);
                assertThat(target.decide(lookUpKey(payer(i), "late")).getState())
                        .isEqualTo(Decision.State.APPLIED);
                assertThat(source.ask(lookUpKey(payer(i), "late")).hasNotHere()).isTrue();
            }
        }
    }

    /** Wrote the sample. The argument is an empty folder to work in. */
    public static void main(String[] args) throws IOException {
        Path dir = Path.of(args[0]);
        try (Replica source = new Replica(dir.resolve("0"), 0, 1);
                Replica target = new Replica(dir.resolve("1"), 1, 1)) {
            Carrier carrier = new Carrier(source, target);
            carrier.give(IntStream.range(0, PAYERS).mapToObj(HalfMovedFormatTest::payer));
            IntStream.range(0, PAYERS).forEach(i -> source.decide(transfer(payer(i), once("early"), "payee", i)));
            carrier.until(Shipment::getCaughtUp);
            IntStream.range(0, PAYERS).forEach(i -> source.decide(transfer(payer(i), once("late"), "payee", 2L * i)));
            Files.write(
                    dir.resolve(GRANT),
                    StoreRequest.newBuilder()
                            .setShipment(carrier.untilAGrant().getLast())
                            .build()
                            .toByteArray());
        }
        try (FileSystem zip = FileSystems.newFileSystem(Path.of(SAMPLE), Map.of("create", true))) {
            copy(dir, zip.getPath("/"));
        }
    }

    private static String payer(int number) {
        return "shopper:s" + number;
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> paths = Files.find(
                from,
                3,
                (file, about) -> about.isRegularFile() && !file.toString().matches(".*/(LOG|OPTIONS).*"))) {
            for (Path file : paths.toList()) {
                Path copy = to.resolve(from.relativize(file).toString());
                Files.createDirectories(copy.getParent());
                Files.copy(file, copy);
            }
        }
    }
}

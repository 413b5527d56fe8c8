package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.closeKey;
import static dev.tallowpay.store.state.Build.lookUpKey;
import static dev.tallowpay.store.state.Build.products;
import static dev.tallowpay.store.state.Build.putProduct;
import static dev.tallowpay.store.state.Build.removeProduct;
import static dev.tallowpay.store.state.Build.seal;
import static dev.tallowpay.store.state.Build.tick;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.recent.PartFiles;
import dev.tallowpay.store.table.MemoryBudget;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The most that one owner can do to a state, with the longest names. Each runs in a process with a store's least heap. */
class LeastHeapTest {
    private static final int HEAP_MIB = 96;
    private static final int PER_ENTRY = 1_000;
    private static final String SHOPPER = "shopper:" + "s".repeat(128);

    enum Load {
        /** As an earlier release has left them: a segment of over 70 MiB, open at a start, and then sealed. */
        CLOSES_IN_FORMAT_7 {
            @Override
            void runOn(Replica replica) throws IOException {
                replica.stamp(7);
                int keys = 400_000;
                apply(replica, keys, n -> closeKey(SHOPPER, Integer.toHexString(n)));
                replica.reopen();
                assertThat(sealedSegments(replica)).isZero();
                for (Path file : replica.state().files()) {
                    if (file.toString().endsWith(PartFiles.SUFFIX)) {
                        PartFiles.verify(file);
                    }
                }
                replica.applyEntry(List.of(seal()));
                replica.reopen();
                assertThat(sealedSegments(replica)).isOne();
                for (int n = 0; n < keys; n += 997) {
                    assertThat(replica.decide(lookUpKey(SHOPPER, Integer.toHexString(n))))
                            .isEqualTo(Outcome.NOT_APPLIED);
                }
            }
        },
        CLOSES {
            @Override
            void runOn(Replica replica) throws IOException {
                apply(replica, 250_000, n -> closeKey(SHOPPER, Integer.toHexString(n)));
                assertThat(sealedSegments(replica)).isOne();
            }
        },
        /** A buffer's worth of the shortest writes, all in one bucket. */
        A_CATALOG_IS_REMOVED {
            @Override
            void runOn(Replica replica) {
                int products = 200_000;
                apply(replica, products, n -> putProduct("merchant:m", "p" + n, Integer.toHexString(n), 1));
                apply(replica, products, n -> removeProduct("merchant:m", "r" + n, Integer.toHexString(n)));
                assertThat(replica.ask(products("merchant:m", "", 500))
                                .getFindings()
                                .getProducts()
                                .getProductsList())
                        .isEmpty();
            }
        };

        abstract void runOn(Replica replica) throws IOException;
    }

    @ParameterizedTest
    @EnumSource
    void nothingEndsAndAllStartsAgain(Load load, @TempDir Path dir) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx" + HEAP_MIB + "m",
                        "-Xmn" + HEAP_MIB / 8 + "m",
                        "-XX:+UseSerialGC",
                        "-XX:+UseCompactObjectHeaders",
                        "-XX:+ExitOnOutOfMemoryError",
                        "--enable-native-access=ALL-UNNAMED",
                        "-Djava.io.tmpdir=" + dir,
                        "-cp",
                        System.getProperty("java.class.path"),
                        LeastHeapTest.class.getName(),
                        load.name(),
                        dir.resolve("state").toString())
                .redirectErrorStream(true)
                .start();
        String said = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(said).isZero();
    }

    public static void main(String[] args) throws IOException {
        try (Replica replica = new Replica(Path.of(args[1]), 0, 1, MemoryBudget.forHeap(HEAP_MIB << 20))) {
            Load.valueOf(args[0]).runOn(replica);
            replica.reopen();
        }
    }

    private static void apply(Replica replica, int count, IntFunction<Request> command) {
        for (int from = 0; from < count; from += PER_ENTRY) {
            replica.applyEntry(IntStream.range(from, Math.min(count, from + PER_ENTRY))
                    .mapToObj(command)
                    .toList());
            replica.state().maintain();
        }
    }

    private static long sealedSegments(Replica replica) throws IOException {
        return Request.parseFrom(replica.prepare(tick())).getSearchedBefore();
    }
}

package dev.tallowpay.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackgroundThreadsTest {
    @Test
    void aQuarterIsRoundedUpAndTakenFromTheCpusAllowed() {
        assertThat(BackgroundThreads.shareOf(Tier.STORE, cpus(3))).isEqualTo(cpus(3));
        assertThat(BackgroundThreads.shareOf(Tier.STORE, cpus(0, 1))).isEqualTo(cpus(1));
        assertThat(BackgroundThreads.shareOf(Tier.STORE, cpus(2, 4, 6, 64, 70))).isEqualTo(cpus(64, 70));
    }

    @Test
    void eachTierHasAQuarterOfItsOwn() {
        BitSet eight = cpus(0, 1, 2, 3, 4, 5, 6, 7);

        assertThat(Stream.of(Tier.values()).map(tier -> BackgroundThreads.shareOf(tier, eight)))
                .containsExactly(cpus(0, 1), cpus(2, 3), cpus(4, 5), cpus(6, 7));
        assertThat(BackgroundThreads.shareOf(Tier.GATEWAY, cpus(3))).isEqualTo(cpus(3));
    }

    @Test
    void backgroundThreadsAreConfinedAndNoOthers() throws Exception {
        BitSet allowed = ownCpus();
        try (ExecutorService compaction = threadNamed("rocksdb:low");
                ExecutorService loop = threadNamed("store-0")) {
            compaction.submit(() -> {}).get();
            loop.submit(() -> {}).get();

            BackgroundThreads.confine(Tier.STORE);

            assertThat(compaction.submit(BackgroundThreadsTest::ownCpus).get())
                    .isEqualTo(BackgroundThreads.shareOf(Tier.STORE, allowed));
            assertThat(loop.submit(BackgroundThreadsTest::ownCpus).get()).isEqualTo(allowed);
            assertThat(ownCpus()).isEqualTo(allowed);
        }
    }

    @Test
    void anApplyThreadGetsEveryCpuBackAndSoDoesTheFlusherThatItStarted() throws Exception {
        BitSet allowed = ownCpus();
        try (ExecutorService apply = threadNamed("apply");
                ExecutorService flush = threadNamed("flush")) {
            apply.submit(() -> BackgroundThreads.setApplying(true)).get();
            assertThat(apply.submit(() ->
                                    flush.submit(BackgroundThreadsTest::ownCpus).get())
                            .get())
                    .isEqualTo(BackgroundThreads.shareOf(Tier.STORE, allowed));

            apply.submit(() -> BackgroundThreads.setApplying(false)).get();

            assertThat(apply.submit(BackgroundThreadsTest::ownCpus).get()).isEqualTo(allowed);
            assertThat(flush.submit(BackgroundThreadsTest::ownCpus).get()).isEqualTo(allowed);
        }
    }

    private static ExecutorService threadNamed(String name) {
        return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory());
    }

    private static BitSet ownCpus() throws IOException {
        String field = "Cpus_allowed:";
        String hex = Files.readAllLines(Path.of("/proc/thread-self/status")).stream()
                .filter(line -> line.startsWith(field))
                .findAny()
                .orElseThrow()
                .substring(field.length())
                .replaceAll("[\\s,]", "");
        BigInteger mask = new BigInteger(hex, 16);
        return cpus(IntStream.range(0, mask.bitLength()).filter(mask::testBit).toArray());
    }

    private static BitSet cpus(int... numbers) {
        BitSet cpus = new BitSet();
        IntStream.of(numbers).forEach(cpus::set);
        return cpus;
    }
}

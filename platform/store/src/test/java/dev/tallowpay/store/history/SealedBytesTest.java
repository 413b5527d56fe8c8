package dev.tallowpay.store.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.files.Sha256;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.history.segment.SlotHistory;
import dev.tallowpay.store.recent.Sales;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replicas of two releases must seal the same bytes, and read each other's runs. The sums are of what 0.5.1 wrote. */
class SealedBytesTest {
    /** So few that no run counts as small, which would now get a larger filter. */
    private static final long FILTER_BYTES = 8 << 10;

    private FileHistory history;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        history =
                FileHistory.open(folder, "", FILTER_BYTES, SectionSource.NONE, new Random(1)::nextLong, Duration.ZERO);
    }

    @AfterEach
    void close() {
        history.close();
    }

    @Test
    void checkoutsFromTheOpenSegmentAndAMergeOfAllTheirRuns() throws IOException {
        Sales sales = new Sales(5_000);
        for (int segment = 0; segment < 64; segment++) {
            history.seal(segment, Sales.BASE_MS, sales.next(2_000));
            history.settle();
        }

        assertThat(sums()).containsExactly("e4832606e926ee7e", "ef31fd0a4d75c1f4");
    }

    @Test
    void everyKindOfEntryAndKey() throws IOException {
        RandomPast past = new RandomPast(1);
        for (int segment = 0; segment < 3; segment++) {
            past.seal(past.slots(), history);
        }

        assertThat(sums()).containsExactly("efbeb2d37fe4a099", "21ecf54992ea0e45");
    }

    /** Names that begin alike, end in zeros or begin each other, and entries from empty to longer than a block. */
    @Test
    void awkwardNamesAndLengths() throws IOException {
        Random random = new Random(1);
        Set<Party> parties = new LinkedHashSet<>();
        while (parties.size() < 3_000) {
            StringBuilder id = new StringBuilder("x".repeat(random.nextBoolean() ? 1 : random.nextInt(1, 150)));
            random.ints(random.nextInt(20), 0, 4).forEach(i -> id.append("\0\0a\u00e9".charAt(i)));
            parties.add(
                    switch (random.nextInt(4)) {
                        case 0 -> Names.shopper(id.toString());
                        case 1 -> Names.merchant(id.toString());
                        case 2 -> Names.operator(id.toString());
                        default -> Party.newBuilder().setOther(id.toString()).build();
                    });
        }
        List<Party> all = List.copyOf(parties);
        List<OwnerHistory> owners = new ArrayList<>();
        for (Party party : all) {
            OwnerHistory.Builder owner = OwnerHistory.newBuilder().setOwner(party);
            for (int left = random.nextInt(4); left > 0; left--) {
                Entry.Builder entry =
                        owner.setFirstSequence(random.nextLong(1, 1L << 40)).addEntriesBuilder();
                if (random.nextInt(10) > 0) {
                    entry.setKindValue(random.nextInt(8))
                            .setTimeMs(Sales.BASE_MS + random.nextInt(-200, 200))
                            .setCounterparty(all.get(random.nextInt(all.size())))
                            .setChange(random.nextLong() >> random.nextInt(64))
                            .setSerial(Names.serial(Names.text("k" + random.nextInt(2))))
                            .setReference("r".repeat(random.nextInt(random.nextInt(100) == 0 ? 70_000 : 100)))
                            .setTransitMs(random.nextInt(-1, 2));
                }
                if (random.nextBoolean()) {
                    entry.getKeyBuilder().setText(Names.text("k" + random.nextInt(2)));
                }
            }
            if (random.nextBoolean()) {
                owner.addKeysBuilder().getKeyBuilder().setText(Names.text("settled"));
            }
            owners.add(owner.build());
        }

        history.seal(0, Sales.BASE_MS, slot -> SlotHistory.of(slot == 7 ? owners : List.of()));

        assertThat(sums()).containsExactly("d2933f9d6b75314f", "509e7b30baea335f");
    }

    /** Of the segments, and of the runs. Each file is named by its own. */
    private List<String> sums() throws IOException {
        history.settle();
        FileHistoryTest.save(history);
        return List.of(sumOf(".segment"), sumOf(".lookup"));
    }

    private String sumOf(String suffix) {
        String names = history.files().stream()
                .map(file -> file.toFile().getName())
                .filter(name -> name.endsWith(suffix))
                .sorted()
                .collect(Collectors.joining());
        return Sha256.of(names.getBytes(UTF_8)).substring(0, 16);
    }
}

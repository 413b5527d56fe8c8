package dev.tallowpay.store.state;

import static dev.tallowpay.store.api.Ops.append;
import static dev.tallowpay.store.state.Build.applying;
import static dev.tallowpay.store.state.Build.closeKey;
import static dev.tallowpay.store.state.Build.once;
import static dev.tallowpay.store.state.Build.ownersOn;
import static dev.tallowpay.store.state.Build.put;
import static dev.tallowpay.store.state.Build.text;
import static dev.tallowpay.store.state.Build.transaction;
import static dev.tallowpay.store.state.Build.transfer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.digest.Effects;
import dev.tallowpay.store.digest.wire.Digest;
import dev.tallowpay.store.digest.wire.Digest.Part;
import dev.tallowpay.store.state.records.ShardRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** What differs is found. {@link DigestSimulationTest} shows that nothing else is. */
class DigestTest {
    private static final String PAYER = ownersOn(0, 2, "a", 1).getFirst();
    private static final String CART = ownersOn(0, 2, "c", 1).getFirst();
    private static final String REMOTE = ownersOn(1, 2, "b", 1).getFirst();

    interface Plant {
        void in(Path root) throws IOException;
    }

    static Stream<Arguments> plants() {
        byte[] cart = StorageKeys.owner(CART);
        return Stream.of(
                plant("a lost key", root -> Plants.forgetKey(root, CART, "closed"), Part.KEYS),
                plant("a lost head", root -> Plants.inTable(root, table -> table.delete(cart)), Part.ROWS),
                plant(
                        "a record that does not parse",
                        root -> Plants.inTable(root, table -> table.put(StorageKeys.row(cart, "x"), new byte[] {-1})),
                        Part.ROWS),
                plant(
                        "a lost chunk",
                        root -> Plants.inTable(
                                root, table -> table.delete(StorageKeys.chunk(StorageKeys.feed(cart, 1), 1))),
                        Part.FEEDS),
                plant(
                        "a lost outbox",
                        root -> Plants.inTable(root, table -> table.delete(StorageKeys.outbox(1))),
                        Part.SETTLEMENT),
                plant("a lost index of keys", root -> Plants.inTable(root, DigestTest::dropKeyRuns), Part.KEYS),
                plant("another balance", root -> Plants.inFirstFact(root, DigestTest::richer), Part.BALANCES));
    }

    private static Arguments plant(String name, Plant plant, Part part) {
        return Arguments.of(name, plant, part);
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("plants")
    void aScanFindsWhatWasChangedAtRest(String name, Plant plant, Part part, @TempDir Path folder) throws IOException {
        List<Digest> before;
        try (Replica replica = new Replica(folder, 0, 2)) {
            replica.applyEntry(List.of(
                    transfer(PAYER, once("paid"), REMOTE, 5),
                    closeKey(CART, "closed"),
                    transaction(CART, applying(put("tea", text("2"), 0, false), append(1, text("x".repeat(500)))))));
            before = Plants.scan(replica.state());
        }

        plant.in(folder);

        try (Replica replica = new Replica(folder, 0, 2)) {
            assertThat(Plants.scan(replica.state()).stream().filter(digest -> !before.contains(digest)))
                    .extracting(Digest::getPart)
                    .containsExactly(part);
        }
    }

    @Test
    void anEntryThatIsAppliedDifferentlyShowsWithoutAScan(@TempDir Path folder) throws IOException {
        List<StoreRequest> variants = List.of(
                transfer(PAYER, once("k"), REMOTE, 5),
                transfer(PAYER, once("k"), REMOTE, 6),
                transfer(PAYER, once("k"), "", 5),
                closeKey(PAYER, "k"));
        List<Digest> digests = new ArrayList<>();
        for (StoreRequest variant : variants) {
            try (Replica replica = new Replica(folder.resolve("r" + digests.size()), 0, 2)) {
                replica.applyEntry(List.of(variant));
                while (replica.state().appliedIndex() < Effects.ENTRIES) {
                    replica.applyEntry(List.of());
                }
                digests.addAll(replica.state().report().getDigestsList());
            }
        }

        assertThat(digests).hasSameSizeAs(variants).doesNotHaveDuplicates();
    }

    private static void dropKeyRuns(Table table) {
        ShardRecord.Builder record = Records.parse(ShardRecord.parser(), table, StorageKeys.SHARD).toBuilder();
        record.getArchiveBuilder().clearKeyRuns();
        table.put(StorageKeys.SHARD, record.build().toByteArray());
    }

    private static Fact richer(Fact fact) {
        Standing was = Objects.requireNonNull(fact.standingOf(fact.subject()));
        return fact.withStanding(new Standing(was.probe(), true, was.balance() + 1, was.length(), was.previous()));
    }
}

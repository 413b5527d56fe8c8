package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.addToCart;
import static dev.tallowpay.store.state.Build.closeKey;
import static dev.tallowpay.store.state.Build.ownersOn;
import static dev.tallowpay.store.state.Build.payment;
import static dev.tallowpay.store.state.Build.seal;
import static dev.tallowpay.store.state.Build.transfer;
import static dev.tallowpay.store.state.Build.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.v4.Account;
import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.digest.Effects;
import dev.tallowpay.store.digest.wire.Digest;
import dev.tallowpay.store.digest.wire.Digest.Part;
import dev.tallowpay.store.table.Records;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** What differs is found. {@link DigestSimulationTest} shows that nothing else is. */
class DigestTest {
    private static final String PAYER = ownersOn(0, 2, "shopper:a", 1).getFirst();
    private static final String CART = ownersOn(0, 2, "shopper:c", 1).getFirst();
    private static final String REMOTE = ownersOn(1, 2, "merchant:b", 1).getFirst();

    interface Plant {
        void in(Path root) throws IOException;
    }

    static Stream<Arguments> plants() {
        byte[] cart = StorageKeys.row(StorageKeys.owner(CART), RowKind.EDITS);
        return Stream.of(
                plant("a lost key", root -> Plants.forgetKey(root, CART, "edit"), Part.KEYS),
                plant("a lost cart", root -> Plants.inTable(root, table -> table.delete(cart)), Part.ROWS),
                plant(
                        "a record that does not parse",
                        root -> Plants.inTable(root, table -> table.put(cart, new byte[] {-1})),
                        Part.ROWS),
                plant("a bar", root -> putIn(root, StorageKeys.chunk(StorageKeys.BARS, 7)), Part.GROUP),
                plant(
                        "a revocation's number",
                        root -> putIn(root, StorageKeys.chunk(StorageKeys.REVOCATIONS, 7)),
                        Part.GROUP),
                plant(
                        "a key that never expires",
                        root -> Plants.inTable(root, table -> table.delete(StorageKeys.EXPIRIES)),
                        Part.GROUP),
                plant(
                        "a grace",
                        root -> inRecord(
                                root, record -> record.getGraceBuilder().setGrantedMs(1)),
                        Part.GROUP),
                plant("a fence", root -> inRecord(root, record -> record.setFencedThrough(1)), Part.GROUP),
                plant("another history", root -> inRecord(root, record -> record.setHistorySum(1)), Part.FEEDS),
                plant(
                        "a lost outbox",
                        root -> Plants.inTable(root, table -> table.delete(StorageKeys.outbox(1))),
                        Part.SETTLEMENT),
                plant(
                        "another balance",
                        root -> Plants.inTable(
                                root,
                                table -> table.put(
                                        StorageKeys.owner(PAYER),
                                        Account.newBuilder()
                                                .setBalance(9)
                                                .setSequence(1)
                                                .build()
                                                .toByteArray())),
                        Part.BALANCES));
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
                    transfer(PAYER, "paid", REMOTE, 5), closeKey(CART, "closed"), addToCart(CART, "edit", "tea")));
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
        List<Request> variants = List.of(
                transfer(PAYER, "k", REMOTE, 5),
                transfer(PAYER, "k", REMOTE, 6),
                transfer(PAYER, "k", "", 5),
                closeKey(PAYER, "k"));
        List<Digest> digests = new ArrayList<>();
        for (Request variant : variants) {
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

    private static void putIn(Path root, byte[] key) throws IOException {
        Plants.inTable(root, table -> table.put(key, new byte[Long.BYTES]));
    }

    private static void inRecord(Path root, Consumer<GroupRecord.Builder> change) throws IOException {
        Plants.inTable(root, table -> {
            GroupRecord.Builder record = Records.parse(GroupRecord.parser(), table, StorageKeys.SHARD).toBuilder();
            change.accept(record);
            table.put(StorageKeys.SHARD, record.build().toByteArray());
        });
    }

    @Test
    void historiesThatDifferOnlyInAReferenceHaveOtherDigests(@TempDir Path folder) throws IOException {
        Set<Digest> digests = new HashSet<>();
        for (String reference : List.of("a", "b")) {
            try (Replica replica = new Replica(folder.resolve(reference), 0, 1)) {
                replica.applyEntry(List.of(write(PAYER, "k", payment(REMOTE, 5, reference)), seal()));
                digests.addAll(Plants.scan(replica.state()));
            }
        }
        assertThat(digests).filteredOn(digest -> digest.getPart() == Part.FEEDS).hasSize(2);
    }
}

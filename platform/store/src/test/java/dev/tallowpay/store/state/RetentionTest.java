package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.applying;
import static dev.tallowpay.store.state.Build.closeKey;
import static dev.tallowpay.store.state.Build.declining;
import static dev.tallowpay.store.state.Build.lookUpKey;
import static dev.tallowpay.store.state.Build.once;
import static dev.tallowpay.store.state.Build.put;
import static dev.tallowpay.store.state.Build.tail;
import static dev.tallowpay.store.state.Build.transaction;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Changes;
import dev.tallowpay.store.api.Decision;
import dev.tallowpay.store.api.Holding;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.StoreLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetentionTest {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    @TempDir
    Path folder;

    @Test
    void onlyAppliedExpiringKeysAreForgottenAndNeverWithinADay() throws IOException {
        try (Replica replica = new Replica(folder, 0, 1)) {
            replica.pass(1);
            replica.decide(transaction("o", once("edit").setExpires(true), applying()));
            replica.decide(transaction("o", once("declined").setExpires(true), declining()));
            replica.decide(transaction("o", once("payment"), applying()));
            replica.decide(closeKey("o", "closed"));

            replica.pass(DAY_MILLIS);
            replica.applyEntry(List.of());
            assertThat(stateOf(replica, "edit")).isEqualTo(Decision.State.APPLIED);

            replica.reopen();
            replica.pass(1000 * DAY_MILLIS);
            replica.applyEntry(List.of());
            assertThat(Stream.of("edit", "declined", "payment", "closed").map(key -> stateOf(replica, key)))
                    .containsExactly(
                            Decision.State.OPEN,
                            Decision.State.DECLINED,
                            Decision.State.APPLIED,
                            Decision.State.CLOSED);
        }
    }

    @Test
    void aMovedKeyExpiresOnceThoughItWasCopiedTwice() throws IOException {
        try (Replica source = new Replica(folder.resolve("source"), 0, 1);
                Replica target = new Replica(folder.resolve("target"), 1, 1)) {
            source.decide(transaction("o", once("edit").setExpires(true), applying()));
            source.decide(transaction("o", once("payment"), applying()));
            Carrier carrier = new Carrier(source, target);
            carrier.give(Stream.of("o"));
            carrier.untilAGrant();
            source.beginTerm();
            target.pass(DAY_MILLIS / 2);
            carrier.finish();

            target.pass(DAY_MILLIS - 1);
            target.applyEntry(List.of());
            assertThat(stateOf(target, "edit")).isEqualTo(Decision.State.APPLIED);

            target.reopen();
            target.pass(1);
            target.applyEntry(List.of());
            assertThat(stateOf(target, "edit")).isEqualTo(Decision.State.OPEN);
            assertThat(stateOf(target, "payment")).isEqualTo(Decision.State.APPLIED);
        }
    }

    @Test
    void aKeyWhoseCopyTakesOverADayIsLeftToItsSourceUntilItHasMoved() throws IOException {
        try (Replica source = new Replica(folder.resolve("source"), 0, 1);
                Replica target = new Replica(folder.resolve("target"), 1, 1)) {
            source.decide(transaction("o", once("edit").setExpires(true), applying()));
            Carrier carrier = new Carrier(source, target);
            carrier.give(Stream.of("o"));
            var grant = carrier.untilAGrant().getLast();
            target.pass(DAY_MILLIS);
            target.applyEntry(List.of());
            carrier.deliver(grant);
            assertThat(stateOf(target, "edit")).isEqualTo(Decision.State.APPLIED);

            target.pass(DAY_MILLIS);
            target.applyEntry(List.of());
            assertThat(stateOf(target, "edit")).isEqualTo(Decision.State.OPEN);
        }
    }

    @Test
    void manyKeysThatFallDueTogetherAreForgottenAPageAnEntry() throws IOException {
        try (Replica replica = new Replica(folder, 0, 1)) {
            replica.applyEntry(IntStream.range(0, 2500)
                    .mapToObj(i -> transaction("o", once("k" + i).setExpires(true), applying()))
                    .toList());
            replica.pass(DAY_MILLIS);
            for (int left : List.of(1500, 500, 0)) {
                replica.applyEntry(List.of());
                assertThat(IntStream.range(0, 2500)
                                .filter(i -> stateOf(replica, "k" + i) != Decision.State.OPEN)
                                .count())
                        .isEqualTo(left);
            }
        }
    }

    @Test
    void aReaderThatFallsBehindThePublishedChangesIsToldToStartAgain() throws IOException {
        try (Replica replica = new Replica(folder, 0, 1)) {
            int published = 2 * PublishedChanges.KEPT + 10;
            for (int i = 1; i <= published; i++) {
                replica.decide(transaction("o", applying(put("price", ByteString.EMPTY, i, true))));
            }
            replica.reopen();

            assertThat(replica.ask(tail(PublishedChanges.KEPT - 1, 10)).getChanges())
                    .isEqualTo(Changes.newBuilder()
                            .setReset(true)
                            .setPosition(published)
                            .setHolding(Holding.newBuilder().setPlacement(new Placement(1).toBytes()))
                            .build());
            Changes oldest =
                    replica.ask(tail(PublishedChanges.KEPT, Integer.MAX_VALUE)).getChanges();
            assertThat(oldest.getChangesList()).hasSize(StoreLimits.PAGE_ITEMS);
            assertThat(oldest.getChanges(0).getRow().getNumber()).isEqualTo(PublishedChanges.KEPT + 1);
        }
    }

    private static Decision.State stateOf(Replica replica, String key) {
        return replica.decide(lookUpKey("o", key)).getState();
    }
}

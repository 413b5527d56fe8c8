package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.changed;
import static dev.tallowpay.store.state.Build.offered;
import static dev.tallowpay.store.state.Build.ownersOn;
import static dev.tallowpay.store.state.Build.tick;
import static dev.tallowpay.store.state.Build.transfer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.v4.Adjustment;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Terms;
import dev.tallowpay.store.commands.OwedFees;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The limits of what a shard keeps for operators. The model's tests have the ordinary cases. */
class OwedFeesTest {
    private static final String OPERATOR = "operator:o";

    private final Path dir;
    private final Replica shard;

    OwedFeesTest(@TempDir Path dir) throws IOException {
        this.dir = dir;
        shard = new Replica(dir.resolve("live"), 0, 1);
    }

    @AfterEach
    void close() {
        shard.close();
    }

    @Test
    void feesThatFindNoRoomAreSentAtOnceAndTheRestInParts() throws IOException {
        int merchants = OwedFees.MOST + 5;
        shard.applyEntry(IntStream.range(0, merchants)
                .mapToObj(i -> sale("k" + i, "merchant:" + i, 10, 1))
                .toList());
        shard.reopen();
        shard.ask(sale("new", "merchant:new", 10, 1));
        shard.ask(sale("again", "merchant:0", 10, 1));
        assertThat(shard.balance(OPERATOR)).isEqualTo(6);
        assertThat(owedInACheckpoint()).isEqualTo(OwedFees.MOST + 1);

        shard.ask(later());
        assertThat(shard.balance(OPERATOR)).isLessThan(OwedFees.MOST);
        while (shard.state().tickAfter().isZero()) {
            shard.ask(later());
        }

        assertThat(shard.balance(OPERATOR)).isEqualTo(merchants + 2);
        assertThat(owedInACheckpoint()).isZero();
    }

    @Test
    void aSumNeverOverflows() {
        for (String shopper : ownersOn(0, 1, "shopper:", 3)) {
            shard.ask(offered(transfer(shopper, "k", "merchant:m", StoreLimits.AMOUNT), StoreLimits.AMOUNT, _ -> {}));
        }
        shard.ask(later());

        assertThat(shard.balance(OPERATOR)).isEqualTo(3 * StoreLimits.AMOUNT);
    }

    @Test
    void ticksComeOftenOnlyWhileFeesAreOwed() {
        Duration idle = shard.state().tickAfter();
        shard.ask(sale("k", "merchant:m", 10, 1));
        assertThat(shard.state().tickAfter()).isEqualTo(Duration.ofSeconds(1));

        shard.ask(later());

        assertThat(shard.state().tickAfter()).isEqualTo(idle);
    }

    @Test
    void termsThatMakeNoSenseChangeNothing() {
        List<Consumer<Terms.Builder>> faults = List.of(
                terms -> terms.setTotal(11),
                terms -> terms.setFee(11),
                terms -> terms.setFee(-1),
                terms -> terms.setExpiresMs(-1),
                Terms.Builder::clearOperator,
                terms -> terms.setOperator("o".repeat(StoreLimits.OWNER_BYTES)),
                terms -> terms.addAdjustmentsBuilder().setAmount(1),
                terms -> terms.setTotal(9).addAdjustmentsBuilder().setAmount(-1),
                terms -> terms.addAdjustmentsBuilder().setKindValue(3),
                terms -> terms.setTotal(0)
                        .setFee(0)
                        .addAdjustmentsBuilder()
                        .setKind(Adjustment.Kind.DISCOUNT)
                        .setAmount(10));
        for (Consumer<Terms.Builder> fault : faults) {
            Request checkout = changed(
                    sale("k", "merchant:m", 10, 1),
                    write -> fault.accept(write.getCheckoutBuilder().getTermsBuilder()));
            assertThat(shard.ask(checkout).getInvalid()).as("%s", checkout).isNotEmpty();
        }

        assertThat(shard.decide(sale("k", "merchant:m", 10, 1))).isEqualTo(Outcome.APPLIED);
        assertThat(shard.balance("merchant:m")).isEqualTo(9);
    }

    private static Request sale(String key, String merchant, long total, long fee) {
        return offered(transfer("shopper:s", key, merchant, total), fee, _ -> {});
    }

    private static Request later() {
        return tick().toBuilder().setAfterMs(OwedFees.GATHER_MILLIS).build();
    }

    private long owedInACheckpoint() throws IOException {
        Path checkpoint = dir.resolve("at" + shard.state().appliedIndex());
        shard.state().checkpoint(checkpoint);
        LongAdder owed = new LongAdder();
        try (SavedState saved = SavedState.open(checkpoint, 0, 1)) {
            saved.feesOwed(List.of(), owed::add);
        }
        return owed.sum();
    }
}

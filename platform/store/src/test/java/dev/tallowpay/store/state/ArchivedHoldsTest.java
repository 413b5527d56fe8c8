package dev.tallowpay.store.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Capture;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.Reprieve;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.commands.Reprieves;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds while the archive cannot be read. */
class ArchivedHoldsTest {
    private static final String MERCHANT = "merchant:m";
    private static final String OTHER = "merchant:other";
    private static final String SHOPPER = "shopper:s";
    private static final long START_MS = 1_800_000_000_000L;
    private static final int HOLD_MS = 10_000;
    private static final long GRACE_MS = Reprieves.GRACE.toMillis();

    private final Replica replica;

    ArchivedHoldsTest(@TempDir Path dir) throws IOException {
        replica = new Replica(dir, 0, 1);
    }

    @AfterEach
    void close() {
        replica.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 6})
    void anOpenHoldIsCapturedOrVoidedWithoutItsSale(int format) throws IOException {
        replica.stamp(format);
        tickAt(0);
        sell(MERCHANT, "a");
        sell(MERCHANT, "b");
        replica.archiveAll();

        Request voiding = Build.write(MERCHANT, "v", Write.newBuilder().setVoidHold(Build.order(SHOPPER, "b")));
        assertThat(replica.asLeader(capture("c", "a")).getDecision().hasApplied())
                .isTrue();
        assertThat(replica.asLeader(voiding).getDecision().hasApplied()).isTrue();
        assertThat(replica.asLeader(capture("c", "a")).getDecision().getReplayed())
                .isTrue();
        assertThat(replica.balance(MERCHANT)).isEqualTo(7);
        assertThat(replica.balance(SHOPPER)).isEqualTo(-7);
        assertThatThrownBy(() -> replica.asLeader(Build.refund(MERCHANT, "r", Build.order(SHOPPER, "a"), 1)))
                .as("the sale is indeed out of reach")
                .isInstanceOf(UncheckedIOException.class);
    }

    /** The ledger reads the shopper's copy first, to learn the merchant. */
    @Test
    void aCardOrderIsReadAndFundedWithoutItsSale() throws IOException {
        tickAt(0);
        replica.ask(Build.offered(
                Build.transfer(SHOPPER, "a", MERCHANT, 7),
                0,
                terms -> terms.setCard(true).setExpiresMs(START_MS + HOLD_MS)));
        Request read = Build.query(Build.about(SHOPPER).setOrder(Build.order(SHOPPER, "a")));
        Answer unfunded = replica.ask(read);
        replica.archiveAll();

        assertThat(replica.readFromMemory(read).answer()).isEqualTo(unfunded);
        Request funding = Build.fund(MERCHANT, "operator:o", "f", Build.order(SHOPPER, "a"));
        assertThat(replica.asLeader(funding).getDecision().hasApplied()).isTrue();
        assertThatThrownBy(() -> replica.readFromMemory(read))
                .as("it is no longer taken for unfunded")
                .isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void aHoldThatEndsAfterTheLeadersLookHasEnded() throws IOException {
        tickAt(0);
        sell(MERCHANT, "a");
        replica.archiveAll();

        List<Answer> answers =
                replica.apply(List.of(replica.prepare(capture("first", "a")), replica.prepare(capture("second", "a"))));

        assertThat(answers.getLast().getDecision().getDeclined().getReason()).isEqualTo(Decline.Reason.HOLD_ENDED);
        assertThat(replica.balance(MERCHANT)).isEqualTo(7);
    }

    @Test
    void aReprieveKeepsOnlyThatMerchantsEarlierHoldsAndOnlyForAWhile() throws IOException {
        tickAt(0);
        sell(MERCHANT, "captured");
        sell(MERCHANT, "left");
        sell(OTHER, "other");
        reprieve(Reprieve.newBuilder().addMerchants("m"));
        tickAt(1);
        sell(MERCHANT, "later");
        replica.reopen();

        tickAt(GRACE_MS - 1);
        assertThat(List.of(held(MERCHANT), held(OTHER))).containsExactly(14L, 0L);
        assertThat(replica.ask(capture("c", "captured")).getDecision().hasApplied())
                .isTrue();
        tickAt(GRACE_MS);
        assertThat(held(MERCHANT)).isZero();
        assertThat(replica.balance(SHOPPER)).isEqualTo(-7);
    }

    @Test
    void aHoldLastsUntilItIsKnownWhetherTheArchiveIsDownAndNoLonger() {
        tickAt(0);
        sell(MERCHANT, "kept");
        sell(OTHER, "only slow");
        Reprieve.Builder unjudged = Reprieve.newBuilder().addUnjudged("m").addUnjudged("other");

        tickAt(HOLD_MS - 1);
        reprieve(unjudged);
        tickAt(HOLD_MS + 2_000);
        reprieve(Reprieve.newBuilder().addMerchants("m"));
        reprieve(unjudged);
        assertThat(List.of(held(MERCHANT), held(OTHER))).containsExactly(7L, 7L);
        tickAt(HOLD_MS + Reprieves.STAY_MILLIS);

        assertThat(List.of(held(MERCHANT), held(OTHER))).containsExactly(7L, 0L);
    }

    @Test
    void aGroupsWaitKeepsTheHoldsThatWereNotDueWhenItBegan() {
        tickAt(0);
        sell(OTHER, "due before");
        tickAt(5_000);
        sell(MERCHANT, "due meanwhile");

        long end = 1_000_000;
        Reprieve.Builder waited = Reprieve.newBuilder().setAllWaitedMs(end - HOLD_MS - 1);
        replica.ask(Build.command(Command.newBuilder().setReprieve(waited)).toBuilder()
                .setAfterMs(START_MS + end)
                .build());

        tickAt(end + GRACE_MS - 1);
        assertThat(List.of(held(MERCHANT), held(OTHER))).containsExactly(7L, 0L);
        tickAt(end + GRACE_MS);
        assertThat(held(MERCHANT)).isZero();
    }

    @Test
    void aWaitOfUnknownLengthKeepsEveryOpenHold() {
        tickAt(0);
        sell(MERCHANT, "long due");

        long end = 1_000_000;
        Reprieve.Builder waited = Reprieve.newBuilder().setAllWaitedMs(Long.MAX_VALUE);
        replica.ask(Build.command(Command.newBuilder().setReprieve(waited)).toBuilder()
                .setAfterMs(START_MS + end)
                .build());

        tickAt(end + GRACE_MS - 1);
        assertThat(held(MERCHANT)).isEqualTo(7);
        tickAt(end + GRACE_MS);
        assertThat(held(MERCHANT)).isZero();
    }

    private void sell(String merchant, String key) {
        replica.ask(Build.changed(
                Build.transfer(SHOPPER, key, merchant, 7),
                write -> write.getCheckoutBuilder().setHoldS(HOLD_MS / 1_000)));
    }

    private static Request capture(String key, String order) {
        return Build.write(
                MERCHANT,
                key,
                Write.newBuilder().setCapture(Capture.newBuilder().setOrder(Build.order(SHOPPER, order))));
    }

    private void reprieve(Reprieve.Builder reprieve) {
        replica.ask(Build.command(Command.newBuilder().setReprieve(reprieve)));
    }

    private void tickAt(long millis) {
        replica.ask(Build.tick().toBuilder().setAfterMs(START_MS + millis).build());
    }

    private long held(String merchant) {
        return replica.ask(Build.account(merchant)).getFindings().getAccount().getHeld();
    }
}

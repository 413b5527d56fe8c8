package dev.tallowpay.convert;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.convert.wire.Branch;
import dev.tallowpay.convert.wire.Credit;
import dev.tallowpay.convert.wire.KeyRef;
import dev.tallowpay.convert.wire.OnceKey;
import dev.tallowpay.convert.wire.Posting;
import dev.tallowpay.convert.wire.Send;
import dev.tallowpay.convert.wire.StoreRequest;
import dev.tallowpay.convert.wire.Transaction;
import dev.tallowpay.convert.wire.Transfer;
import dev.tallowpay.raft.wire.Lineage;
import dev.tallowpay.raft.wire.Mark;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Account;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Decision;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.Findings;
import dev.tallowpay.store.api.v4.KeyStatus;
import dev.tallowpay.store.api.v4.Nothing;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.rows.Balance;
import dev.tallowpay.store.state.LogEntry;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Cases that the samples lack, each as a short old log. */
class OldCommandsTest {
    private static final Party ANN = onShard0(Names::shopper);
    private static final Party SHOP = onShard0(Names::merchant);
    private static final OrderId ORDER = OrderId.newBuilder()
            .setShopper(ANN.getShopper())
            .setSerial(Names.serial(Names.text("k")))
            .build();

    private final List<LogEntry> log = new ArrayList<>();
    private final TestReplica replica;

    OldCommandsTest(@TempDir Path dir) throws IOException {
        replica = new TestReplica(dir, 0, TestReplica.ROOM);
    }

    @AfterEach
    void close() {
        replica.close();
    }

    @Test
    void aPaddedKeyOfFormat1AlsoAnswersBareAndAPaymentComesFirst() throws IOException {
        beginInFormat1();
        log(close(" k"));
        log(applied("k ", false));
        replica.convert(log);

        assertThat(stateOf(" k")).isEqualTo(KeyStatus.State.NOT_APPLIED);
        assertThat(stateOf("k ")).isEqualTo(KeyStatus.State.APPLIED);
        assertThat(stateOf("k")).isEqualTo(KeyStatus.State.APPLIED);
        assertThat(stateOf("k  ")).isEqualTo(KeyStatus.State.OPEN);
    }

    @Test
    void spacesThatAreKnownToBeMeantLeaveTheBareKeyAlone() throws IOException {
        beginInFormat1();
        log(close("\1marked "), close("marked "), pay("paid ", 1, 100), close("both "), pay("both", 1, 100));
        replica.convert(log);

        assertThat(stateOf("marked")).isEqualTo(KeyStatus.State.OPEN);
        assertThat(stateOf("paid")).isEqualTo(KeyStatus.State.OPEN);
        assertThat(stateOf("both")).isEqualTo(KeyStatus.State.APPLIED);
    }

    @Test
    void withoutFormat1AllSpacesAreMeant() {
        log(close("k "));
        replica.convert(log);

        assertThat(stateOf("k")).isEqualTo(KeyStatus.State.OPEN);
    }

    /** A limit: see docs/converting.md. */
    @Test
    void aKeyThatWasClosedInQuotesAlsoAnswersForTheBareKey() throws IOException {
        beginInFormat1();
        log(close("k "));
        replica.convert(log);

        assertThat(stateOf("k")).isEqualTo(stateOf("k ")).isNotEqualTo(KeyStatus.State.OPEN);
    }

    @Test
    void anEditsKeyIsKeptForADayMoreAndOtherKeysForGood() {
        log(applied("edit", true), applied("refund", false));
        replica.convert(log).pass(Duration.ofHours(23));
        assertThat(stateOf("edit")).isEqualTo(KeyStatus.State.APPLIED);

        replica.pass(Duration.ofHours(2));

        assertThat(stateOf("edit")).isEqualTo(KeyStatus.State.OPEN);
        assertThat(stateOf("refund")).isEqualTo(KeyStatus.State.APPLIED);
    }

    @Test
    void aBalanceBeyond64BitsIsWhole() {
        StoreRequest.Builder payment = pay("k", 10, 10);
        payment.getTransferBuilder().getCreditBuilder().setPayeeInitial(Long.MAX_VALUE - 3);
        log(payment);
        replica.convert(log);

        assertThat(Balance.whole(accountOf(SHOP)))
                .isEqualTo(BigInteger.valueOf(Long.MAX_VALUE).add(BigInteger.valueOf(7)));
        assertThat(accountOf(ANN).getBalance()).as("no opening credit again").isZero();
    }

    @Test
    void aBookedLossStaysBooked() {
        Party losses = onShard0(id -> Party.newBuilder().setOther("loss:" + id).build());
        StoreRequest.Builder booking = StoreRequest.newBuilder();
        booking.getTransactionBuilder()
                .setOwner(losses.getOther())
                .addBranchesBuilder()
                .addMutationsBuilder()
                .getAddBuilder()
                .setDelta(-5)
                .getCounterBuilder()
                .setTotal(0);
        log(booking);
        replica.convert(log);

        assertThat(accountOf(losses).getBalance()).isEqualTo(-5);
    }

    @Test
    void anOrderThatWasPaidTwiceAfterALossCanBeRefundedTwice() {
        log(lostPayment(30), pay("k", 40, 100));
        replica.convert(log);

        Query.Builder order = Query.newBuilder().setOwner(SHOP).setOrder(ORDER);
        assertThat(find(order).getOrder().getStatus().getCaptured()).isEqualTo(70);
    }

    @ParameterizedTest
    @CsvSource({"100,100,100", "300,300,100", "100,100,300", "100,50,300", "300,250,100"})
    void anOldRefundBetweenTwoPaymentsCounts(long lost, long refunded, long again) {
        log(lostPayment(lost), postToShop(-refunded), pay("k", again, 1_000));

        assertExactlyRefundable(lost - refunded + again);
    }

    @ParameterizedTest
    @CsvSource({"100,300", "300,100"})
    void soDoesOneThatCameAfterBoth(long lost, long again) {
        log(lostPayment(lost), pay("k", again, 1_000), postToShop(-50));

        assertExactlyRefundable(350);
    }

    @ParameterizedTest
    @CsvSource({"100,0,100", "100,100,100", "100,50,300", "300,0,100"})
    void aPaymentOfFormat1Counts(long lost, long refunded, long again) throws IOException {
        beginInFormat1();
        log(postToShop(lost));
        if (refunded > 0) {
            log(postToShop(-refunded));
        }
        log(pay("k", again, 1_000));

        assertExactlyRefundable(lost - refunded + again);
    }

    @Test
    void anOrderThatWasPaidOnceGainsNothingBesideDataOfFormat1() throws IOException {
        beginInFormat1();
        log(pay("k", 300, 1_000), postToShop(-100));

        assertExactlyRefundable(200);
    }

    @Test
    void equalRefundsThatLieFarApartEachCount() {
        log(pay("k", 300, 10_000), postToShop(-50));
        IntStream.range(0, 5_000).forEach(i -> log(pay("another" + i, 1, 0)));
        log(postToShop(-50));

        assertExactlyRefundable(200);
    }

    @Test
    void theFloorOfTokenKeysIsKept() {
        log();
        replica.state.enterFormat(3);
        replica.state.raiseTokenFloor(5);
        replica.state.apply(log.getFirst(), false);

        assertThat(replica.convert(log).state.tokenFloor()).isEqualTo(5);
    }

    @Test
    void anOldEntryAfterTheConversionStopsTheReplica() {
        log(close("k"));
        replica.convert(log);

        assertThatThrownBy(() -> replica.state.enterFormat(3)).hasMessageContaining("earlier format");
    }

    /** Another sale gives the merchant more money than the order allows it to refund. */
    private void assertExactlyRefundable(long amount) {
        log(pay("another", 500, 1_000));
        replica.convert(log);
        long before = accountOf(SHOP).getBalance();

        assertThat(refund("a", amount + 1).getDeclined().getReason()).isEqualTo(Decline.Reason.REFUND_EXCEEDS_PAYMENT);
        assertThat(refund("b", amount - 1).hasApplied()).isTrue();
        assertThat(refund("c", 1).hasApplied()).isTrue();
        assertThat(refund("d", 1).getDeclined().getReason()).isEqualTo(Decline.Reason.REFUND_EXCEEDS_PAYMENT);
        assertThat(accountOf(SHOP).getBalance()).isEqualTo(before - amount);
    }

    private Decision refund(String key, long amount) {
        Write.Builder write = Write.newBuilder().setOwner(SHOP);
        write.getKeyBuilder()
                .setText(Names.text(key))
                .setFingerprint(Names.serial(Names.text(key)))
                .setRequestId(Names.text("r"));
        write.getRefundBuilder().setOrder(ORDER).setAmount(amount);
        Answer answer = replica.ask(Groups.request(Command.newBuilder().setWrite(write)));
        assertThat(answer.hasDecision()).as("%s", answer).isTrue();
        return answer.getDecision();
    }

    /** The merchant's credit for the order, which the shopper's group no longer knows of. */
    private static StoreRequest.Builder lostPayment(long amount) {
        Transfer payment = pay("k", amount, 0).getTransfer();
        StoreRequest.Builder delivery = StoreRequest.newBuilder();
        delivery.getDeliverBuilder()
                .addParcelsBuilder()
                .setSource(1)
                .setFirstSequence(1)
                .addSends(Send.newBuilder()
                        .setOwner(payment.getPayee())
                        .setCredit(payment.getCredit())
                        .build()
                        .toByteString());
        return delivery;
    }

    /** The merchant's side of a refund of the order, or of its payment in format 1. */
    private static StoreRequest.Builder postToShop(long change) {
        Credit credit = pay("k", 0, 0).getTransfer().getCredit();
        StoreRequest.Builder request = StoreRequest.newBuilder();
        Branch.Builder branch =
                request.getTransactionBuilder().setOwner(Names.subject(SHOP)).addBranchesBuilder();
        branch.addMutationsBuilder()
                .getAddBuilder()
                .setDelta(change)
                .getCounterBuilder()
                .setTotal(0);
        branch.addMutationsBuilder()
                .getAppendBuilder()
                .setValue(Posting.newBuilder()
                        .setKind(change > 0 ? 1 : 2)
                        .setChange(change)
                        .setCounterparty(credit.getPayer())
                        .setReference(credit.getReference())
                        .build()
                        .toByteString());
        return request;
    }

    private void beginInFormat1() throws IOException {
        replica.folder.claim(Lineage.newBuilder()
                .addSamples(Mark.newBuilder().setIndex(1))
                .addOpenings(Mark.newBuilder().setIndex(2))
                .build());
    }

    private void log(StoreRequest.Builder... commands) {
        log.add(new LogEntry(
                log.size() + 1L,
                1,
                log.size(),
                0,
                Stream.of(commands)
                        .map(command -> command.build().toByteArray())
                        .toList()));
    }

    private KeyStatus.State stateOf(String key) {
        return find(Query.newBuilder().setOwner(ANN).setLookUpKey(Names.text(key)))
                .getKey()
                .getState();
    }

    private Account accountOf(Party owner) {
        return find(Query.newBuilder().setOwner(owner).setAccount(Nothing.getDefaultInstance()))
                .getAccount();
    }

    private Findings find(Query.Builder query) {
        Answer answer = replica.ask(Groups.request(query));
        assertThat(answer.hasFindings()).as("%s", answer).isTrue();
        return answer.getFindings();
    }

    private static StoreRequest.Builder close(String key) {
        return StoreRequest.newBuilder()
                .setCloseKey(KeyRef.newBuilder()
                        .setOwner(Names.subject(ANN))
                        .setKey(key)
                        .setRequestId("r"));
    }

    private static StoreRequest.Builder applied(String key, boolean expires) {
        return StoreRequest.newBuilder()
                .setTransaction(Transaction.newBuilder()
                        .setOwner(Names.subject(ANN))
                        .setOnce(OnceKey.newBuilder().setKey(key).setExpires(expires))
                        .addBranches(Branch.getDefaultInstance()));
    }

    private static StoreRequest.Builder pay(String key, long amount, long opening) {
        String order = Base64.getUrlEncoder()
                        .encodeToString(Names.serial(Names.text(key)).toByteArray()) + "0000." + ANN.getShopper();
        return StoreRequest.newBuilder()
                .setTransfer(Transfer.newBuilder()
                        .setOnce(OnceKey.newBuilder().setKey(key))
                        .setPayee(Names.subject(SHOP))
                        .setPayerInitial(opening)
                        .setCredit(Credit.newBuilder()
                                .setPayer(Names.subject(ANN))
                                .setAmount(amount)
                                .setKind(1)
                                .setReference(order)));
    }

    private static Party onShard0(Function<String, Party> role) {
        return IntStream.range(0, 100)
                .mapToObj(n -> role.apply("p" + n))
                .filter(party -> Names.slotOf(party) < Placement.SLOTS / 2)
                .findFirst()
                .orElseThrow();
    }
}

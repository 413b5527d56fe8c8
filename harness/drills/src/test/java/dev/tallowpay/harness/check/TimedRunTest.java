package dev.tallowpay.harness.check;

import static dev.tallowpay.harness.check.Planted.PRICE;
import static dev.tallowpay.harness.check.Planted.START_NANOS;
import static dev.tallowpay.harness.check.Planted.charged;
import static dev.tallowpay.harness.check.Planted.refused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tallowpay.harness.check.Report.FaultResult;
import dev.tallowpay.harness.check.Report.Verdict;
import dev.tallowpay.harness.history.Attempt;
import dev.tallowpay.harness.history.Delay;
import dev.tallowpay.harness.history.DrillLog.ClientLink;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.Names;
import dev.tallowpay.harness.history.Said;
import dev.tallowpay.harness.history.Threshold;
import dev.tallowpay.harness.history.Threshold.Metric;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.policies.record.HarnessClock;
import dev.tallowpay.policies.record.TraceStamp;
import dev.tallowpay.policies.record.WorkRecorder;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.WorkObserver.Upkeep;
import dev.tallowpay.rpc.WorkObserver.Work;
import dev.tallowpay.store.api.Placement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The last three promises, on made-up runs of 500 checkouts a second with a fault from 5 s to 9 s. */
class TimedRunTest {
    private static final int PER_S = 500;
    private static final HarnessClock CLOCK = new HarnessClock(START_NANOS, 0);

    private Planted run;
    private WorkRecorder node;
    private long nowNanos;
    private long orders;

    @BeforeEach
    void plantAFault(@TempDir Path folder) throws IOException {
        run = new Planted(folder, 0);
        run.fault("stall", 5, 9);
        node = new WorkRecorder(Files.createDirectories(run.part.nodes()), "pricing-0", CLOCK, () -> nowNanos);
    }

    private Report play(int seconds, DoubleConsumer arrival) throws IOException {
        run.durationS = seconds;
        for (int i = 0; i < seconds * PER_S; i++) {
            nowNanos = i * 1_000_000_000L / PER_S;
            arrival.accept((double) i / PER_S);
        }
        return run.check();
    }

    /** Refuses what arrives from the fault's start until a given time, and serves the rest. */
    private DoubleConsumer outageUntil(double backS) {
        return atS -> {
            if (atS >= 5 && atS < backS) {
                run.checkout(atS, refused());
            } else {
                serve(atS);
            }
        };
    }

    private void serve(double atS) {
        order(atS, charged(++orders).setTookUs(1_000));
        List.of(Work.CALL_PRICING, Work.CALL_LEDGER, Work.CALL_STORE).forEach(call -> start(call, nowNanos, 0));
    }

    private void order(double atS, Attempt.Builder... attempts) {
        run.moved(Kind.CHECKOUT, PRICE, orders);
        run.checkout(atS, attempts);
    }

    private void start(Work work, long sentNanos, long request) {
        var trace = TraceStamp.of(CLOCK, START_NANOS + sentNanos, 2_000_000_000L, request);
        node.started(work, CallContext.of(Flow.PAYMENT, new Deadline(0), trace), nowNanos);
    }

    @Test
    void replicationAndHeartbeatsAreReportedApart() throws IOException {
        Report report = play(20, outageUntil(9).andThen(_ -> node.sent(Upkeep.REPLICATION)));

        assertThat(report.backgroundCalls())
                .containsEntry("replication", 20L * PER_S)
                .containsEntry("heartbeats", 0L);
        assertThat(report.amplification()).containsEntry("store", 1.0);
    }

    @Test
    void aBlipPasses() throws IOException {
        Report report = play(20, outageUntil(9));
        assertThat(report.verdict()).isEqualTo(Verdict.PASS);
        assertThat(report.promises().values()).containsOnly(Status.HELD);
        assertThat(report.offeredPerS()).isEqualTo(PER_S);
        FaultResult fault = report.faults().getFirst();
        assertThat(fault.recoveryS()).isZero();
        assertThat(fault.checkoutsFinishedShare()).isZero();
    }

    @Test
    void recoveryIsToTheFirstWindowThatHolds() throws IOException {
        assertThat(play(35, outageUntil(24)).faults().getFirst().recoveryS()).isCloseTo(14.9, within(1e-9));
    }

    @Test
    void aLongMemoryBreaksRecovery() throws IOException {
        assertThat(Planted.broken(play(36, outageUntil(25)))).containsExactly("recovery");
    }

    @Test
    void aRelapseWithinTenSecondsIsNoRecovery() throws IOException {
        Report report = play(40, atS -> outageUntil(atS % 8 < 7 ? 9 : 99).accept(atS));
        assertThat(Planted.broken(report)).containsExactly("recovery");
        assertThat(report.faults().getFirst().recoveryS()).isNull();
    }

    @Test
    void eachFaultIsTimedFromItsOwnEnd() throws IOException {
        run.fault("second", 15, 27);
        Report report = play(40, atS -> outageUntil(atS < 15 ? 12 : 28).accept(atS));
        assertThat(report.faults()).extracting(FaultResult::recoveryS).containsExactly(2.9, 0.9);
    }

    @Test
    void goodputThatStaysUntilTheNextFaultIsBack() throws IOException {
        run.fault("second", 15, 27);
        Report report = play(40, atS -> outageUntil(atS < 15 ? 9 : 27).accept(atS));
        assertThat(report.faults()).extracting(FaultResult::recoveryS).containsExactly(0.0, 0.0);
        assertThat(report.verdict()).isEqualTo(Verdict.PASS);
    }

    @Test
    void goodputThatFallsAgainBeforeTheNextFaultWasNotBack() throws IOException {
        run.fault("second", 25, 27);
        Report report = play(40, atS -> outageUntil(atS < 17 ? 9 : 27).accept(atS));
        assertThat(Planted.evidence(report)).contains("stall: goodput was not back");
        assertThat(report.verdict()).isEqualTo(Verdict.FAIL);
    }

    @Test
    void theLastFaultNeedsItsFullTenSeconds() throws IOException {
        run.fault("second", 15, 27);
        Report report = play(36, atS -> outageUntil(atS < 15 ? 9 : 27).accept(atS));
        assertThat(report.faults()).extracting(FaultResult::recoveryS).containsExactly(0.0, null);
        assertThat(report.verdict()).isEqualTo(Verdict.FAIL);
    }

    @Test
    void aProofThatBeginsWithinTheLimitCountsThoughAnotherFaultCameFirst() throws IOException {
        run.fault("second", 15, 19);
        Report report = play(40, atS -> outageUntil(atS < 15 ? 9 : 19).accept(atS));
        assertThat(report.verdict()).isEqualTo(Verdict.PASS);
    }

    @Test
    void aFaultThatComesBeforeGoodputIsBackMakesOneEpisode() throws IOException {
        run.fault("second", 19, 20);
        Report report = play(40, outageUntil(30));
        assertThat(report.faults()).extracting(FaultResult::recoveryS).containsExactly(9.9, 9.9);
        assertThat(report.faults()).extracting(FaultResult::ownRecoveryS).containsExactly(20.9, 9.9);
        assertThat(report.verdict()).isEqualTo(Verdict.PASS);
    }

    @Test
    void anEpisodeHasOnlyFifteenSecondsFromItsLaterEnd() throws IOException {
        run.fault("within", 6, 7);
        Report report = play(40, outageUntil(25));
        assertThat(report.faults()).extracting(FaultResult::recoveryS).containsExactly(15.9, 15.9);
        assertThat(Planted.broken(report)).containsExactly("recovery");
    }

    @Test
    void aLongFaultThatDoesNoHarmDoesNotExcuseAStallWithinIt() throws IOException {
        run.faults.clear();
        run.fault("harmless", 2, 40);
        run.fault("stall", 5, 9);
        Report report = play(52, outageUntil(30));
        assertThat(report.faults()).extracting(FaultResult::recoveryS).containsExactly(0.0, 20.9);
        assertThat(Planted.broken(report)).containsExactly("recovery");
    }

    @ParameterizedTest
    @CsvSource({
        // The fault's end; when the slow refusals were sent; how long they took; the verdict; how many are apart.
        "45, 14, 29.9, PASS, 500",
        "45, 15, 29.9, FAIL, 0",
        "45, 14, 20, FAIL, 0",
        "15.2, 14, 29.9, FAIL, 0"
    })
    void onlyWhoeverWaitedFromTheFirstTenSecondsOfALongFaultAndExpiredIsApart(
            double endS, double sentS, double tookS, Verdict verdict, long apart) throws IOException {
        run.faults.clear();
        run.fault("long", 5, endS);
        Report report = play(56, atS -> {
            if (atS >= sentS && atS < sentS + 1) {
                run.checkout(atS, refused().setBudgetMs(30_000).setTookUs(RunRecord.micros(tookS)));
            } else {
                outageUntil(endS).accept(atS);
            }
        });
        assertThat(report.verdict()).isEqualTo(verdict);
        assertThat(report.faults().getFirst().expiredWaiters()).isEqualTo(apart);
    }

    @ParameterizedTest
    @CsvSource({"0, PASS, 500", "1, FAIL, 0"})
    void waitersWhoExpireOnAHealthyGroupAreSlowRefusals(int groupsFromAnns, Verdict verdict, long apart)
            throws IOException {
        run.storeGroups = 2;
        run.faults.clear();
        run.groupFault((new Placement(2).shardOf(Names.subject(Planted.ANN)) + groupsFromAnns) % 2, 5, 45);
        Report report = play(56, atS -> {
            if (atS >= 14 && atS < 15) {
                run.checkout(atS, refused().setBudgetMs(30_000).setTookUs(RunRecord.micros(29.9)));
            } else {
                outageUntil(45).accept(atS);
            }
        });
        assertThat(report.verdict()).isEqualTo(verdict);
        assertThat(report.faults().getFirst().expiredWaiters()).isEqualTo(apart);
    }

    @Test
    void oneGoodSecondBeforeTheNextFaultIsNoRecovery() throws IOException {
        run.fault("second", 25, 27);
        Report report = play(40, atS -> outageUntil(atS < 25 ? 24 : 27).accept(atS));
        assertThat(Planted.evidence(report)).contains("stall: goodput was not back");
        assertThat(report.verdict()).isEqualTo(Verdict.FAIL);
    }

    @Test
    void readsThatStillFailSetTheTimeToNearlyAll() throws IOException {
        IntStream.range(9, 20)
                .forEach(atS -> run.request(
                        Kind.BALANCE, atS, 0, Planted.answer(503, Said.NOTHING).setHintMs(1_000)));
        assertThat(play(35, outageUntil(9)).faults().getFirst().recovery999S()).isCloseTo(10.1, within(1e-9));
    }

    @Test
    void aSmallPopulationThatStillSuffersSetsTheTimeToNearlyAll() throws IOException {
        IntStream.range(9, 20).forEach(atS -> run.checkout(atS, refused()).setStream(Planted.FOREIGN_STREAM));
        FaultResult fault = play(35, outageUntil(9)).faults().getFirst();
        assertThat(fault.firstAttemptRecoveryS()).isZero();
        assertThat(fault.recovery999S()).isCloseTo(10.1, within(1e-9));
    }

    @Test
    void soDoesOneStoreGroupAndAThresholdCanLeaveItOut() throws IOException {
        run.storeGroups = 2;
        Placement placement = new Placement(2);
        int annsGroup = placement.shardOf(Names.subject(Planted.ANN));
        assertThat(placement.shardOf(Names.subject(Planted.SHOP))).isEqualTo(annsGroup);
        int stranger = IntStream.range(2, 100)
                .map(Names::shopper)
                .filter(shopper -> placement.shardOf(Names.subject(shopper)) != annsGroup)
                .findFirst()
                .orElseThrow();
        // One in 1,500 of all checkouts, and all of its own group's.
        IntStream.range(9, 20).forEach(atS -> run.checkout(atS, refused()).setShopper(stranger));
        for (Set<Integer> groups : List.of(Set.of(annsGroup), Set.of(0, 1))) {
            run.thresholds.add(
                    new Threshold(Metric.GOOD_SHARE, 1.0, null, null, null, Set.of(), groups, null, null, 9.0, null));
        }

        Report report = play(35, outageUntil(9).andThen(atS -> {
            for (int i = 0; atS >= 9 && i < 2; i++) {
                order(atS, charged(++orders));
            }
        }));

        assertThat(report.faults().getFirst().recovery999S()).isCloseTo(10.1, within(1e-9));
        assertThat(Planted.broken(report)).containsExactly("good_share in store group 0, 1 after 9 s");
    }

    @Test
    void aThresholdCanTellTheHotMerchantFromTheOthers() throws IOException {
        run.checkout(10, refused()).setCounterpart(Names.merchant(1));
        for (boolean hot : List.of(true, false)) {
            run.thresholds.add(
                    new Threshold(Metric.GOOD_SHARE, 1.0, null, null, null, Set.of(), Set.of(), hot, null, 9.0, null));
        }

        assertThat(Planted.broken(play(25, outageUntil(9)))).containsExactly("good_share at other merchants after 9 s");
    }

    @Test
    void retriesLeftFromTheWarmUpDoNotRaiseTheLevelAboveAllRequests() throws IOException {
        for (int i = 0; i < 400; i++) {
            run.moved(Kind.CHECKOUT, PRICE, ++orders);
            run.checkout(-1, refused(), charged(orders).setPlannedUs(1_000_000 + i * 12_000L));
        }
        assertThat(play(20, outageUntil(9)).faults().getFirst().recoveryS()).isZero();
    }

    @Test
    void overOneCheckoutInAHundredLostBeforeTheFaultFailsTheRun() throws IOException {
        IntStream.range(0, 25).forEach(i -> run.checkout(i * 0.1, refused()));
        assertThat(play(20, outageUntil(9)).verdict()).isEqualTo(Verdict.PASS);

        run.checkout(3, refused());

        Report report = run.check();
        assertThat(Planted.broken(report)).containsExactly("warm_checkouts");
        assertThat(Planted.evidence(report)).contains("0 were declined and 26 got no good answer");
    }

    @Test
    void aSlowRefusalCountsEvenIfItEndsAfterRecovery() throws IOException {
        Report report = play(20, atS -> {
            if (atS >= 8.9 && atS < 9) {
                run.checkout(atS, refused().setTookUs(1_900_000));
            } else {
                outageUntil(9).accept(atS);
            }
        });
        assertThat(Planted.evidence(report)).contains("50 of 2,000 took over 100 ms");
    }

    @Test
    void aStarvedGatewayIsExcusedOnlyForTheShareOfTimeInWhichItStoodStill() throws IOException {
        run.gatewayFault("cpu_starvation", 0.9, ClientLink.SOUND);
        assertThat(play(20, slowRefusals(refused().setTookUs(1_500_000)))
                        .faults()
                        .getFirst()
                        .refusalP99Ms())
                .isCloseTo(150, within(2.0));
    }

    @Test
    void aRefusalOverASlowLinkIsExcusedOnlyForItsOwnTimeOnIt() throws IOException {
        run.gatewayFault("delay", 0, ClientLink.TIMED);
        Report report = play(
                20,
                slowRefusals(refused().setTookUs(550_000).setBackUs(200_000))
                        .andThen(atS -> run.delay(Delay.Cause.LINK, atS, atS + 0.2)));
        assertThat(report.faults().getFirst().refusalP99Ms()).isCloseTo(150, within(2.0));
    }

    @Test
    void aWaitForAConnectionCountsUnlessTheLinkWasSlow() throws IOException {
        assertThat(Planted.broken(play(20, slowRefusals(refused().setWaitUs(150_000)))))
                .containsExactly("recovery");
        run.gatewayFault("delay", 0, ClientLink.SOUND);
        assertThat(Planted.broken(run.check())).as("a delay behind the gateway").containsExactly("recovery");

        run.gatewayFault("delay", 0, ClientLink.TIMED);
        assertThat(run.check().verdict()).isEqualTo(Verdict.PASS);
    }

    @Test
    void refusalsThatLayUnreadInAStalledGeneratorVoidTheRun() throws IOException {
        run.delay(Delay.Cause.STALL, 5.5, 5.8);
        Report report = play(20, atS -> {
            if (atS >= 5.4 && atS < 5.5) {
                run.checkout(atS, refused().setTookUs(RunRecord.micros(5.8 - atS)));
            } else {
                outageUntil(9).accept(atS);
            }
        });
        assertThat(report.verdict()).isEqualTo(Verdict.VOID);
        assertThat(report.promises()).containsEntry("recovery", Status.NOT_RUN);

        // The same stall is no excuse for refusals that were slow without it.
        for (int i = 0; i < 30; i++) {
            run.checkout(5.4, refused().setTookUs(900_000));
        }
        assertThat(run.check().verdict()).isEqualTo(Verdict.FAIL);
    }

    @Test
    void aBunchAfterAStallVoidsTheRunOnlyAsFarAsItExplainsIt() throws IOException {
        run.delay(Delay.Cause.STALL, 20, 20.599);
        Report report = play(25, atS -> {
            if (atS >= 20 && atS < 20.599) {
                long lagUs = RunRecord.micros(20.599 - atS);
                run.moved(Kind.CHECKOUT, PRICE, ++orders);
                run.checkout(atS, charged(orders).setWaitUs(lagUs)).setLagUs(lagUs);
                nowNanos = 20_601_000_000L;
                start(Work.CALL_PRICING, nowNanos, 0);
            } else {
                outageUntil(9).accept(atS);
            }
        });
        assertThat(report.amplification().get("pricing")).isGreaterThan(1.2);
        assertThat(report.verdict()).isEqualTo(Verdict.VOID);
        assertThat(report.voidCauses()).singleElement().asString().contains("amplification", "the generator stalled");

        for (int i = 0; i < 250; i++) {
            start(Work.CALL_PRICING, nowNanos, 0);
        }
        assertThat(run.check().verdict()).isEqualTo(Verdict.FAIL);
    }

    private DoubleConsumer slowRefusals(Attempt.Builder refusal) {
        return atS -> {
            if (atS >= 5 && atS < 7) {
                run.checkout(atS, refusal.clone());
            } else {
                serve(atS);
            }
        };
    }

    @Test
    void aLateSecondFaultDoesNotExcuseTheFirst() throws IOException {
        run.fault("second", 26, 27);
        assertThat(Planted.evidence(play(40, outageUntil(27)))).contains("stall: goodput was not back");
    }

    @Test
    void aRunTooShortToShowRecoveryCannotPass() throws IOException {
        Report report = play(15, outageUntil(9));
        assertThat(report.promises()).containsEntry("recovery", Status.NOT_RUN);
        assertThat(report.verdict()).isEqualTo(Verdict.FAIL);
    }

    @Test
    void slowRefusalsBreakRecoveryUnlessTheGatewayWasFrozen() throws IOException {
        Report report = play(20, atS -> {
            if (atS >= 5 && atS < 8) {
                run.checkout(atS, refused().setTookUs(150_000));
            } else {
                serve(atS);
            }
        });
        assertThat(Planted.evidence(report))
                .contains(
                        "the p99 of refusals",
                        "1,500 of 1,500 took over 100 ms",
                        "by status: 503 100%",
                        "by gateway: gateway-0 100%",
                        "5 s 33%");

        run.gatewayFault("freeze", 1, ClientLink.SOUND);
        assertThat(run.check().verdict()).isEqualTo(Verdict.PASS);
    }

    @Test
    void aRefusalWithoutAHintBreaksRecovery() throws IOException {
        run.checkout(6, refused().setHintMs(0));
        assertThat(Planted.broken(play(20, outageUntil(9)))).containsExactly("recovery");
    }

    @Test
    void oneBurstOfInnerRetriesBreaksAmplification() throws IOException {
        Report report = play(20, atS -> {
            outageUntil(9).accept(atS);
            for (int i = 0; atS == 12 && i < 201; i++) {
                start(Work.CALL_LEDGER, nowNanos, 0);
            }
        });
        assertThat(Planted.broken(report)).containsExactly("amplification");
        // At 500 a second, a window is widened to 2 s to hold 1,000 organic calls.
        assertThat(report.amplification()).containsEntry("ledger", 1.201).containsEntry("store", 1.0);
    }

    @Test
    void theLimitAtTheGatewayBindsOnlyOurOwnClient() throws IOException {
        Report report = play(20, atS -> {
            serve(atS);
            if (atS >= 5 && atS < 9) {
                run.checkout(atS, refused(), refused(), refused()).setStream(Planted.FOREIGN_STREAM);
            }
        });
        assertThat(report.amplification()).containsEntry("gateway", 1.0);
        assertThat(report.rawGatewayAmplification()).isEqualTo(2.0);
    }

    @Test
    void ourOwnClientsRetriesCount() throws IOException {
        Report report = play(20, atS -> {
            if (atS >= 5 && atS < 9) {
                run.checkout(atS, refused(), refused());
            } else {
                serve(atS);
            }
        });
        assertThat(Planted.broken(report)).containsExactly("amplification");
    }

    @Test
    void theWorstWindowIsDividedByKindOfAttempt() throws IOException {
        Report report = play(20, atS -> run.checkout(atS, refused().setBooked(true), refused(), refused(), refused()));
        assertThat(Planted.evidence(report)).contains("1,000 first attempts, 1,000 booked retries and 2,000 unbooked");
    }

    @Test
    void aLateStartIsExcusedOnlyByItsOwnAttemptsTimeOnTheLink() throws IOException {
        run.gatewayFault("hold", 1, ClientLink.TIMED);
        long request = run.checkout(6.994, refused()).getId();
        Report report = play(20, atS -> {
            outageUntil(9).accept(atS);
            if (atS == 9.1) {
                start(Work.HANDLER, 6_994_000_000L, request);
            }
        });
        assertThat(Planted.broken(report)).containsExactly("no_expired_work");
        assertThat(Planted.evidence(report))
                .contains("pricing-0 started a handler at 9.1000 s, 106.0 ms after the deadline");

        run.delay(Delay.Cause.LINK, 6.995, 9);
        run.delay(Delay.Cause.LINK, 4711, 6.994, 9);
        assertThat(Planted.broken(run.check())).as("other writes' time").containsExactly("no_expired_work");
        run.delay(Delay.Cause.LINK, 6.994, 7.094);
        assertThat(Planted.broken(run.check())).as("1 ms too little").containsExactly("no_expired_work");
        run.delay(Delay.Cause.LINK, 6.994, 7.095);
        assertThat(run.check().verdict()).isEqualTo(Verdict.PASS);
    }

    @ParameterizedTest
    @CsvSource({"ledger-0, PASS", "gateway-0, PASS", "gateway-1, FAIL"})
    void aLateStartOfRacingTwinsIsChargedToTheOneThatCouldHaveMadeIt(String starter, Verdict verdict)
            throws IOException {
        node = new WorkRecorder(run.part.nodes(), starter, CLOCK, () -> nowNanos);
        run.gatewayFault("hold", 1, ClientLink.TIMED);
        long request = run.checkout(6.994, refused().setGateway(1), refused()).getId();
        run.delay(Delay.Cause.LINK, 6.994, 9);
        Report report = play(20, atS -> {
            outageUntil(9).accept(atS);
            if (atS == 9.1) {
                start(Work.HANDLER, 6_994_000_000L, request);
            }
        });
        assertThat(report.verdict()).isEqualTo(verdict);
    }

    @Test
    void aLinkThatCouldNotBeTimedExcusesOnlyAttemptsThatLeftDuringItsFault() throws IOException {
        run.gatewayFault("drop", 1, ClientLink.UNTIMED);
        long before = run.checkout(4, refused()).getId();
        long during = run.checkout(6, refused()).getId();
        Report report = play(20, atS -> {
            outageUntil(9).accept(atS);
            if (atS == 9) {
                start(Work.HANDLER, 4_000_000_000L, before);
                start(Work.HANDLER, 6_000_000_000L, during);
            }
        });
        assertThat(report.findings().get(3).measured())
                .startsWith("1 late")
                .endsWith("1 for time on the device's link");
    }

    @Test
    void anAttemptIsAReplayOfItselfOnlyWhereInnerTiersResend() throws IOException {
        order(1, charged(++orders).setReplayed(true));
        assertThat(Planted.broken(play(20, outageUntil(9)))).containsExactly("right_answers");
        run.policy = "naive";
        assertThat(run.check().verdict()).isEqualTo(Verdict.PASS);
    }

    @Test
    void checkoutsFinishOnlyWithinTheirCallersPatience() throws IOException {
        run.thresholds.add(new Threshold(
                Metric.FINISHED_SHARE, 0.99, null, null, "ours", Set.of(), Set.of(), null, "stall", null, null));
        run.thresholds.add(
                new Threshold(Metric.P99_MS, null, 50.0, "rude", null, Set.of(), Set.of(), null, null, null, null));
        Report report = play(20, atS -> {
            if (atS >= 5 && atS < 9) {
                order(atS, refused(), charged(++orders).setPlannedUs(atS < 8 ? 29_000_000 : 31_000_000));
            } else {
                serve(atS);
            }
        });
        assertThat(report.faults().getFirst().checkoutsFinishedShare()).isEqualTo(0.75);
        assertThat(report.faults().getFirst().checkoutsFinishedP50S()).isBetween(29.0, 29.3);
        assertThat(Planted.broken(report)).containsExactly("finished_share from ours during stall");
        assertThat(report.findings().getLast().status()).isEqualTo(Status.NOT_RUN);
    }

    @Test
    void aNodeThatLeftNoRecordProvesNothingButHidesNoBreach() throws IOException {
        run.size = Map.of("pricing", 2);
        run.ownNodes = List.of("pricing-0", "pricing-1");
        Report report = play(20, outageUntil(9));
        assertThat(report.voidCauses()).singleElement().asString().endsWith("damaged for pricing-1");
        assertThat(report.promises().values())
                .containsExactly(Status.HELD, Status.HELD, Status.NOT_RUN, Status.NOT_RUN, Status.HELD);

        start(Work.HANDLER, 0, 0);
        assertThat(Planted.broken(run.check())).containsExactly("no_expired_work");
    }

    @Test
    void aNodeThatCameAndWentMustHaveLeftARecordToo() throws IOException {
        run.size = Map.of("pricing", 1);
        run.ownNodes = List.of("pricing-0", "pricing-1");
        Report report = play(20, outageUntil(9));
        assertThat(report.voidCauses()).singleElement().asString().endsWith("damaged for pricing-1");
        assertThat(report.promises()).containsEntry("amplification", Status.NOT_RUN);
    }

    @Test
    void aMissingMachineTakesItsFaultsWithIt() throws IOException {
        run.size = Map.of("pricing", 1, "ledger", 1);
        run.ownNodes = List.of("pricing-0");
        Report report = play(20, outageUntil(9));
        assertThat(report.verdict()).isEqualTo(Verdict.VOID);
        assertThat(report.promises().values())
                .containsExactly(Status.HELD, Status.HELD, Status.NOT_RUN, Status.NOT_RUN, Status.NOT_RUN);
    }

    @Test
    void aSlowCloseFailsEvenAVoidRun() throws IOException {
        run.shortage = "the generator ran out of file descriptors";
        run.closed(run.checkout(6, Planted.silence()), 10, 40, Said.NOT_APPLIED, -1);
        Report report = play(40, outageUntil(30));
        assertThat(report.verdict()).isEqualTo(Verdict.FAIL);
        assertThat(Planted.broken(report)).containsExactly("refusal_final");
    }

    @Test
    void aGeneratorThatCouldNotSendIsBlamedForAllButWrongAnswers() throws IOException {
        run.shortage = "the generator ran out of file descriptors";
        Report report = play(40, outageUntil(30));
        assertThat(report.verdict()).isEqualTo(Verdict.VOID);
        assertThat(report.voidCauses()).containsExactly(run.shortage);
        assertThat(report.promises().values())
                .containsExactly(Status.HELD, Status.HELD, Status.NOT_RUN, Status.NOT_RUN, Status.NOT_RUN);

        run.checkout(1, charged(++orders));
        assertThat(run.check().verdict()).as("with a lost write").isEqualTo(Verdict.FAIL);
    }

    @Test
    void waitsCoverTheAftermathAndCountTheLostAsTheirWholePatience() throws IOException {
        Report report = play(45, atS -> {
            if (atS >= 5 && atS < 5.2) {
                run.checkout(atS, refused()).setPatienceMs(20_000).setStream(Planted.FOREIGN_STREAM);
            } else if (atS >= 5 && atS < 25) {
                order(atS, charged(++orders).setTookUs(1_500_000));
            } else if (atS >= 39) {
                run.checkout(atS, refused());
            } else {
                serve(atS);
            }
        });

        FaultResult fault = report.faults().getFirst();
        assertThat(fault.checkoutsLost()).isEqualTo(100);
        assertThat(fault.waitP50S()).isCloseTo(1.5, within(0.02));
        assertThat(fault.waitP99S()).isCloseTo(1.5, within(0.02));
        assertThat(fault.populations()).containsEntry("foreign", new Report.Shoppers(100, 100, 20.0, 20.0));
        assertThat(fault.recoveryS()).isZero();
        assertThat(fault.latencyRecoveryS()).isEqualTo(16.0);
    }

    @Test
    void answersToRetriesDoNotCountTowardsFirstAttemptRecovery() throws IOException {
        Report report = play(30, atS -> {
            if (atS >= 5 && atS < 14) {
                order(atS, refused(), charged(++orders).setPlannedUs(10_000));
            } else {
                serve(atS);
            }
        });

        assertThat(report.faults().getFirst().recoveryS()).isZero();
        assertThat(report.faults().getFirst().firstAttemptRecoveryS()).isCloseTo(4.9, within(1e-9));
    }
}

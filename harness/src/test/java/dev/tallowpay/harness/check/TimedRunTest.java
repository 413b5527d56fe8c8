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
import dev.tallowpay.harness.history.DrillLog;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.Threshold;
import dev.tallowpay.harness.history.Threshold.Metric;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.policies.record.HarnessClock;
import dev.tallowpay.policies.record.TraceStamp;
import dev.tallowpay.policies.record.WorkRecorder;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.WorkObserver.Work;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.DoubleConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
    void aSecondFaultStartsTheClockAgain() throws IOException {
        run.fault("second", 15, 27);
        Report report = play(40, atS -> outageUntil(atS < 15 ? 9 : 28).accept(atS));
        assertThat(report.faults())
                .allSatisfy(fault -> assertThat(fault.recoveryS()).isCloseTo(0.9, within(1e-9)));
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
        assertThat(Planted.evidence(report)).contains("the p99 of refusals");

        run.faults.set(0, new DrillLog.Fault("stall", "freeze", List.of("gateway-0"), 5, 9.0, List.of(0), false));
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
    void aLateStartBreaksThePromiseUnlessTheDevicesLinkHeldTheRequest() throws IOException {
        Report report = play(20, atS -> {
            outageUntil(9).accept(atS);
            if (atS == 9) {
                start(Work.HANDLER, nowNanos - 2_006_000_000L, 0);
            }
        });
        assertThat(Planted.broken(report)).containsExactly("no_expired_work");
        assertThat(Planted.evidence(report))
                .contains("pricing-0 started a handler at 9.0000 s, 6.0 ms after the deadline");

        run.faults.set(0, new DrillLog.Fault("stall", "hold", List.of("gateway-0"), 5, 9.0, List.of(0), true));
        assertThat(run.check().verdict()).isEqualTo(Verdict.PASS);
    }

    @Test
    void checkoutsFinishOnlyWithinTheirCallersPatience() throws IOException {
        run.thresholds.add(
                new Threshold(Metric.FINISHED_SHARE, 0.99, null, null, "ours", Set.of(), "stall", null, null));
        run.thresholds.add(new Threshold(Metric.P99_MS, null, 50.0, "rude", null, Set.of(), null, null, null));
        Report report = play(20, atS -> {
            if (atS >= 5 && atS < 9) {
                order(atS, refused(), charged(++orders).setPlannedUs(atS < 8 ? 29_000_000 : 31_000_000));
            } else {
                serve(atS);
            }
        });
        assertThat(report.faults().getFirst().checkoutsFinishedShare()).isEqualTo(0.75);
        assertThat(Planted.broken(report)).containsExactly("finished_share from ours during stall");
        assertThat(report.findings().getLast().status()).isEqualTo(Status.NOT_RUN);
    }
}

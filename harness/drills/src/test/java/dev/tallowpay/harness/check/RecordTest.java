package dev.tallowpay.harness.check;

import static dev.tallowpay.harness.check.Planted.ANN;
import static dev.tallowpay.harness.check.Planted.PRICE;
import static dev.tallowpay.harness.check.Planted.SHOP;
import static dev.tallowpay.harness.check.Planted.charged;
import static dev.tallowpay.harness.check.Planted.refused;
import static dev.tallowpay.harness.history.Kind.CHECKOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallowpay.harness.check.Report.Verdict;
import dev.tallowpay.harness.history.Json;
import dev.tallowpay.harness.history.LoadLog.Lag;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the checker makes of records that are empty, incomplete, void or in several parts. */
class RecordTest {
    @TempDir
    Path folder;

    private Planted oneCheckout() {
        Planted run = new Planted(folder, 0);
        run.checkout(0, charged(7));
        run.moved(CHECKOUT, PRICE, 7);
        return run;
    }

    @Test
    void trialsAlonePassOnTheFirstTwoPromises() throws IOException {
        Report report = oneCheckout().check();
        assertThat(report.verdict()).isEqualTo(Verdict.PASS);
        assertThat(report.promises().values())
                .containsExactly(Status.HELD, Status.HELD, Status.NOT_RUN, Status.NOT_RUN, Status.NOT_RUN);
    }

    @Test
    void anEmptyRunNeverPasses() throws IOException {
        Planted run = new Planted(folder, 0);
        run.durationS = 30;
        Report report = run.check();
        assertThat(report.verdict()).isEqualTo(Verdict.FAIL);
        assertThat(report.promises().values()).containsOnly(Status.NOT_RUN);
    }

    @Test
    void anIncompleteAuditProvesNothing() throws IOException {
        Planted run = oneCheckout();
        run.auditFailure = "no answer";
        Report report = run.check();
        assertThat(report.verdict()).isEqualTo(Verdict.FAIL);
        assertThat(report.promises()).containsEntry("durable_once", Status.NOT_RUN);
    }

    @Test
    void aLaggingGeneratorVoidsTheRunButExcusesNoLostWrite() throws IOException {
        Planted run = oneCheckout();
        run.lag = new Lag(300, 400);
        Report report = run.check();
        assertThat(report.verdict()).isEqualTo(Verdict.VOID);
        assertThat(report.voidCauses()).singleElement().asString().contains("lagged");

        run.checkout(1, charged(8));
        assertThat(run.check().verdict()).isEqualTo(Verdict.FAIL);
    }

    @Test
    void evidenceShowsTheAttemptsAndTheFinalRead() throws IOException {
        Planted run = oneCheckout();
        run.checkout(1.5, refused());
        run.moved(CHECKOUT, PRICE, 8);
        assertThat(Planted.evidence(run.check()))
                .contains("1.5000   k1.1 gateway=0 after 2.0 ms: 503 refused hint_ms=1000")
                .contains("audit shopper:s1 event 2 checkout change=-" + PRICE);
    }

    @Test
    void oneMachinesOrderIsFoundInAnothersAudit() throws IOException {
        Planted shoppers = new Planted(folder.resolve("a"), 0);
        Planted merchants = new Planted(folder.resolve("b"), 1);
        shoppers.checkout(0, charged(7));
        shoppers.event(ANN, SHOP, CHECKOUT, -PRICE, 7);
        merchants.event(SHOP, ANN, CHECKOUT, PRICE, 7);
        for (Planted part : List.of(shoppers, merchants)) {
            part.parts = 2;
            part.write();
        }
        assertThat(Checker.check(List.of(folder.resolve("a"), folder.resolve("b")))
                        .verdict())
                .isEqualTo(Verdict.PASS);
        assertThatIOException()
                .isThrownBy(() -> Checker.check(List.of(folder.resolve("a"))))
                .withMessageContaining("load from 2 machines");
    }

    @Test
    void aHistoryThatLostAFileIsAnError() throws IOException {
        Planted run = oneCheckout();
        run.write();
        Files.delete(run.part.history().resolve("requests-0.bin"));
        assertThatIOException()
                .isThrownBy(() -> Checker.check(List.of(folder)))
                .withMessageContaining("4 of the 5 entries");
    }

    @Test
    void theReportHasTheDocumentedNamesAndCanBeReadBack() throws IOException {
        Path file = folder.resolve("report.json");
        Json.write(file, oneCheckout().check());
        JsonNode json = Json.MAPPER.readTree(file.toFile());
        assertThat(json.fieldNames())
                .toIterable()
                .contains("policy", "devices", "nodes", "offered_per_s", "goodput_per_s", "p50_ms", "p99_ms")
                .contains("refusal_p99_ms", "server_cpu_us_per_request", "amplification", "faults");
        assertThat(json.at("/verdict").asText()).isEqualTo("pass");
        assertThat(json.at("/promises/recovery").asText()).isEqualTo("not_run");
        assertThat(Json.read(file, Report.class).verdict()).isEqualTo(Verdict.PASS);
    }
}

package dev.tallowpay.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import org.junit.jupiter.api.Test;

class JsonLogTest {
    private final ByteArrayOutputStream written = new ByteArrayOutputStream();
    private long now = -5;
    private final JsonLog log = new JsonLog("ledger-0", new PrintStream(written, true, UTF_8), () -> now);

    @Test
    void aStormIsRationedCountedAndHidesNothingElse() {
        for (int i = 0; i < 10_000; i++) {
            say("links", Level.WARNING, "lost peer " + i);
        }
        assertThat(lines()).hasSize(JsonLog.BURST_LINES);

        say("store", Level.WARNING, "disk full");
        assertThat(lines().getLast()).contains("disk full");
        say("links", Level.SEVERE, "worse");
        assertThat(lines().getLast()).contains("\"level\":\"error\"");

        now += JsonLog.LINE_INTERVAL.toNanos();
        say("links", Level.WARNING, "again");
        say("links", Level.WARNING, "and again");
        assertThat(lines().getLast()).endsWith("\"message\":\"again\",\"suppressed\":9980}");
    }

    @Test
    void textCannotForgeALineOrGrowWithoutBound() {
        say("http", Level.INFO, "é\"}\n{\"level\":\"error" + "x".repeat(1_000_000));

        assertThat(lines())
                .singleElement()
                .asString()
                .contains("\"é\\\"}\\n{\\\"level")
                .hasSizeLessThan(10_000);
    }

    private void say(String logger, Level level, String message) {
        LogRecord entry = new LogRecord(level, message);
        entry.setLoggerName(logger);
        log.publish(entry);
    }

    private List<String> lines() {
        return written.toString(UTF_8).lines().toList();
    }
}

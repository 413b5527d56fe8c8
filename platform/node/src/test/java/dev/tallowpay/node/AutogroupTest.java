package dev.tallowpay.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AutogroupTest {
    @ParameterizedTest
    @CsvSource({"4711, 5, 5", "4711, 0, ''", "471, 5, ''"})
    void onlyANiceProcessThatLeadsItsSessionMakesItNice(
            int session, int niceness, String written, @TempDir Path process) throws IOException {
        Files.writeString(
                process.resolve("stat"),
                "4711 (a (b) c) S 1 4711 %s 0 -1 4194304 90 0 0 0 7 3 0 0 25 %s 14 0 9000\n"
                        .formatted(session, niceness));
        Path group = Files.createFile(process.resolve("autogroup"));

        Autogroup.matchNiceness(process);

        assertThat(group).content().isEqualTo(written);
    }
}

package dev.tallowpay.harness.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryTextTest {
    @Test
    void aMachineThatSentNoLoadPrintsNothing(@TempDir Path out) throws IOException {
        List<String> lines = new ArrayList<>();

        HistoryText.print(new Part(out, 0), lines::add);

        assertThat(lines).isEmpty();
    }
}

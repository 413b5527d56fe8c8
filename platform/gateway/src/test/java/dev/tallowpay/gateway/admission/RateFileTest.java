package dev.tallowpay.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(20)
class RateFileTest {
    @TempDir
    Path folder;

    @Test
    void followsTheRateAndStaysRecentWhileItHardlyChanges() throws IOException, InterruptedException {
        Path file = folder.resolve("gateway-0.rate");
        var memory = new RateFile(file);
        assertThat(saveUntilRecent(memory, 1000)).isEqualTo(1000);

        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
        assertThat(saveUntilRecent(memory, 1005)).isEqualTo(1000);

        Files.delete(file);
        assertThat(saveUntilRecent(memory, 1005)).isEqualTo(1005);
    }

    private static double saveUntilRecent(RateFile memory, double perSecond) throws InterruptedException {
        List<Double> recent = new ArrayList<>();
        while (recent.isEmpty()) {
            memory.save(perSecond);
            Thread.sleep(50);
            memory.recall((rate, age) -> {
                if (age.compareTo(Duration.ofMinutes(1)) < 0) {
                    recent.add(rate);
                }
            });
        }
        return recent.getFirst();
    }
}

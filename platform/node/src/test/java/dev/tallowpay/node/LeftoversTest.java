package dev.tallowpay.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.node.standby.StandbyFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeftoversTest {
    private final Leftovers leftovers = new Leftovers();

    @Test
    void findsAPartThatSomethingStillHolds() throws IOException {
        List<Object> holder = new ArrayList<>(List.of(new StringBuilder()));
        holder.forEach(leftovers::watch);

        assertThat(leftovers.find()).containsExactly("java.lang.StringBuilder");
        holder.clear();
        assertThat(leftovers.find()).isEmpty();
    }

    @Test
    void findsAFileThatIsStillOpen(@TempDir Path dir) throws IOException {
        Path file = Files.createDirectories(dir.resolve(StandbyFolder.PARENT)).resolve("log");
        try (var _ = Files.newOutputStream(file)) {
            assertThat(leftovers.find()).containsExactly(file.toRealPath().toString());
        }
        assertThat(leftovers.find()).isEmpty();
    }
}

package dev.tallowpay.node.map;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.rpc.SlotTable;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MapFolderTest {
    @TempDir
    Path dir;

    @Test
    void writersInAnyOrderLeaveTheNewest() throws IOException {
        MapFolder folder = new MapFolder(dir);
        IntStream.rangeClosed(1, 40)
                .parallel()
                .forEach(version -> assertThatCode(() -> {
                            folder.offer(map(version, "a"));
                            assertThat(folder.read().orElseThrow().version()).isGreaterThanOrEqualTo(version);
                        })
                        .doesNotThrowAnyException());

        folder.prefer(map(39, "b"));
        assertThat(folder.read()).contains(map(40, "a"));
    }

    @Test
    void aCommandCanPutARivalOfTheSameVersionInPlace() throws IOException {
        MapFolder folder = new MapFolder(dir);
        for (String host : List.of("a", "b", "a")) {
            folder.prefer(map(3, host));
            assertThat(folder.read()).contains(map(3, host));
        }
    }

    @Test
    void aDamagedMapIsNeverUsed() throws IOException {
        MapFolder folder = new MapFolder(dir);
        folder.offer(map(1, "a"));
        try (Stream<Path> files = Files.list(dir)) {
            Path file = files.toList().getFirst();
            Files.writeString(file, Files.readString(file).replace("10.0.0.1", "10.0.0.2"));
        }

        assertThatThrownBy(folder::read).hasMessageContaining("is damaged");
    }

    private static ClusterMap map(int version, String host) {
        return new ClusterMap(
                version, List.of(new Machine(host, "10.0.0.1", Set.of(Tier.STORE))), List.of(), SlotTable.founding(1));
    }
}

package dev.tallowpay.store.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.archive.FakeBucket;
import dev.tallowpay.control.wire.LogPosition;
import dev.tallowpay.files.Folders;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MarkArchiveTest {
    @TempDir
    Path folder;

    @Test
    void theLatestMarkIsFoundWhileLeadersTakeTurns() throws IOException {
        List<MarkArchive> leaders = List.of(marksOf(1, 0), marksOf(1, 0));
        long index = 0;
        for (long term : List.of(9L, 10L, 17L, 1L << 50)) {
            for (int step = 0; step < 3; step++) {
                index += 100;
                LogPosition mark = LogPosition.newBuilder()
                        .setTerm(term)
                        .setIndex(index)
                        .setOpeningCrc32C(-7)
                        .setChecksum(-11)
                        .build();
                leaders.get((int) (term % 2)).add(mark);
                Files.writeString(folder.resolve("0000000000000001/0/marks/0-notes.txt"), "");

                assertThat(marksOf(1, 0).latest()).isEqualTo(mark);
            }
        }
        assertThat(List.of(marksOf(1, 1).latest(), marksOf(2, 0).latest()))
                .containsOnly(LogPosition.getDefaultInstance());
    }

    @Test
    void aMarkIsFoundAfterTheArchiveHasLostThoseBeforeIt() throws IOException {
        MarkArchive leader = marksOf(1, 0);
        LogPosition.Builder mark = LogPosition.newBuilder().setTerm(1);
        leader.add(mark.setIndex(1).build());
        Folders.delete(folder.resolve("0000000000000001"));

        leader.add(mark.setIndex(2).build());

        assertThat(marksOf(1, 0).latest()).isEqualTo(mark.build());
    }

    @Test
    void noNumberOfStrayFilesHidesAMark() throws IOException {
        LogPosition mark = LogPosition.newBuilder().setTerm(1).setIndex(1).build();
        marksOf(1, 0).add(mark);
        for (int copy = 0; copy < 150; copy++) {
            Files.writeString(folder.resolve("0000000000000001/0/marks/copy-" + copy), "");
        }

        assertThat(marksOf(1, 0).latest()).isEqualTo(mark);
    }

    @Test
    void theCallsToABucketDoNotGrowWithItsOldMarks() throws IOException {
        try (FakeBucket bucket = new FakeBucket(folder)) {
            for (int old = 0; old < 5_000; old++) {
                bucket.objects.put("0000000000000001/0/marks/after-" + old + "/mark", new byte[0]);
            }
            MarkArchive leader = marksIn(bucket.location(), 1, 0);
            LogPosition.Builder mark = LogPosition.newBuilder().setTerm(1);
            leader.add(mark.setIndex(1).build());
            leader.add(mark.setIndex(2).build());

            assertThat(leader.latest()).isEqualTo(mark.build());
            assertThat(bucket.calls).as("two writes and four listings").hasValue(6);
        }
    }

    @Test
    void aFolderThatCannotBeNamedIsAnArchiveThatIsDown() {
        MarkArchive marks = marksIn(new ArchiveLocation("/no\0path", null, null, null), 1, 0);

        assertThatIOException().isThrownBy(marks::latest);
    }

    private MarkArchive marksOf(long cluster, int group) {
        return marksIn(ArchiveLocation.of(folder), cluster, group);
    }

    private static MarkArchive marksIn(ArchiveLocation location, long cluster, int group) {
        var settings = Optional.of(new ArchiveSettings(location, 0));
        return new MarkArchive(
                new SegmentArchive(cluster, group, () -> settings, ArchiveLocation::open, new PrometheusRegistry()));
    }
}

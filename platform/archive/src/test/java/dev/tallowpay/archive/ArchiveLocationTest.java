package dev.tallowpay.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchiveLocationTest {
    @ParameterizedTest
    @CsvSource({
        "archive,,,, absolute path",
        "s3://Upper,eu-west-1,,, s3://BUCKET",
        "s3://shop/a//b,eu-west-1,,, prefix",
        "s3://shop--use1-az4--x-s3,us-east-1,,, directory bucket",
        "s3://shop/,,,, needs its region",
        "s3://shop,,localhost:9000,, endpoint",
        "s3://shop/a/,eu-west-1,,keys, credentials_file",
        "/mnt/archive,eu-west-1,,, a folder takes no"
    })
    void aMistakeIsNamed(String url, String region, String endpoint, String credentials, String message) {
        assertThatThrownBy(() -> new ArchiveLocation(url, region, endpoint, credentials))
                .hasMessageContaining(message);
    }

    @Test
    void aFolderIsOnePlaceByWhicheverPathItIsReached(@TempDir Path dir) throws IOException {
        Path folder = Files.createDirectory(dir.resolve("archive"));
        ArchiveLocation direct = ArchiveLocation.of(folder);
        ArchiveLocation linked = ArchiveLocation.of(Files.createSymbolicLink(dir.resolve("link"), folder));
        ArchiveLocation other = ArchiveLocation.of(Files.createDirectory(dir.resolve("other")));
        ArchiveLocation missing = ArchiveLocation.of(dir.resolve("missing"));

        assertThat(direct.isSamePlace(linked)).isTrue();
        assertThat(linked.isSamePlace(direct)).isTrue();
        assertThat(linked.isSamePlace(other)).isFalse();
        assertThat(linked.isSamePlace(missing)).isFalse();
    }
}

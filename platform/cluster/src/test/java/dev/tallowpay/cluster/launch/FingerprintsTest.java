package dev.tallowpay.cluster.launch;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FingerprintsTest {
    private final Fingerprints fingerprints = new Fingerprints(List.of());
    private final ProcessBuilder node = new ProcessBuilder("java", "-Xmx1g", "store-0");

    @Test
    void nodesOfOneKindShareItButOtherFlagsDoNot() {
        assertThat(fingerprints.of(node))
                .isEqualTo(fingerprints.of(new ProcessBuilder("java", "-Xmx1g", "store-1")))
                .isNotEqualTo(fingerprints.of(new ProcessBuilder("java", "-Xmx2g", "store-0")));
    }

    @Test
    void newCredentialsChangeItButAnotherLoginDoesNot() {
        String before = fingerprints.of(node);
        node.environment().put("SSH_TTY", "/dev/pts/99");
        assertThat(fingerprints.of(node)).isEqualTo(before);
        node.environment().put("AWS_SECRET_ACCESS_KEY", "rotated");
        assertThat(fingerprints.of(node)).isNotEqualTo(before);
    }

    @Test
    void aReleaseThatIsUnpackedOverTheOldOneChangesIt(@TempDir Path lib) throws IOException {
        List<Path> classPath = List.of(Files.writeString(lib.resolve("cli.jar"), "cli"));
        Path named = Files.writeString(lib.resolve("store.jar"), "old");
        String before = new Fingerprints(classPath).of(node);

        Files.setLastModifiedTime(Files.writeString(named, "new"), FileTime.fromMillis(1_000));

        assertThat(new Fingerprints(classPath).of(node)).isNotEqualTo(before);
    }
}

package dev.tallowpay.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.files.RotatingKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyWatchTest {
    private static final byte[] OLD = "o".repeat(32).getBytes(UTF_8);
    private static final byte[] NEW = "n".repeat(32).getBytes(UTF_8);

    @Test
    void aNodeThatSleptThroughARotationFollowsItButNotAnOverwrittenFile(@TempDir Path dir) throws IOException {
        Path file = Files.write(dir.resolve("token.key"), OLD);
        var replaced = new ReplacedKeys(file);
        var watch = new KeyWatch(new RotatingKey(file), replaced::read);

        Files.write(file, NEW);
        watch.reload(_ -> {});
        assertThat(watch.get()).containsExactly(OLD);

        replaced.add(RotatingKey.fingerprint(OLD));
        watch.reload(_ -> {});
        assertThat(watch.get()).containsExactly(NEW);
        assertThat(watch.prints().current()).isEqualTo(RotatingKey.fingerprint(NEW));
    }

    @Test
    void aKeyIsWithheldOnlyWhileItIsTheNextOne(@TempDir Path dir) throws IOException {
        var files = new RotatingKey(Files.write(dir.resolve("token.key"), NEW));
        Files.write(files.next(), OLD);
        var watch = new KeyWatch(files, List::of);

        watch.withhold(watch.held().next());
        List<byte[]> without = watch.get();
        watch.reload(_ -> {});
        assertThat(watch.get()).isSameAs(without).containsExactly(NEW);
        assertThat(watch.prints().accepted()).containsExactly(RotatingKey.fingerprint(NEW));

        Files.move(files.current(), files.previous());
        Files.move(files.next(), files.current());
        watch.reload(_ -> {});
        assertThat(watch.get()).containsExactlyInAnyOrder(OLD, NEW);
        assertThat(watch.withholds()).isFalse();
    }

    @Test
    void aDisownedKeyDoesNotComeBackAsTheNextOne(@TempDir Path dir) throws IOException {
        var files = new RotatingKey(Files.write(dir.resolve("token.key"), NEW));
        Files.write(files.previous(), OLD);
        var watch = new KeyWatch(files, List::of);
        watch.disown(RotatingKey.fingerprint(OLD));

        Files.move(files.previous(), files.next());
        watch.reload(_ -> {});

        assertThat(watch.get()).containsExactly(NEW);
    }
}

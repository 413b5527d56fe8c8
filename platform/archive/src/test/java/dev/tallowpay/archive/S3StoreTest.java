package dev.tallowpay.archive;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SuppressWarnings("NullAway.Init")
class S3StoreTest extends ObjectStoreContract {
    @TempDir
    static Path root;

    @AutoClose
    private static LocalS3 server;

    @AutoClose
    private static ObjectStore store;

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        server = new LocalS3(root);
        store = server.location().open();
    }

    /** A replica closes it beside other threads' calls, when the archive moves or the node stops. */
    @Test
    void aClosedStoreFailsAsOneThatIsDown() {
        ObjectStore closed = server.location().open();
        closed.close();

        assertThatIOException().isThrownBy(() -> closed.list("a", "", 1));
        assertThatIOException().isThrownBy(() -> closed.putOnce("a/b", new byte[1]));
        assertThatIOException().isThrownBy(() -> closed.get("a/b"));
        assertThatIOException().isThrownBy(() -> closed.get("a/b", 0, 1));
        assertThatIOException().isThrownBy(() -> closed.delete("a/b"));
    }

    @Override
    ObjectStore store() {
        return store;
    }

    @Override
    List<ArchiveLocation> unusable() throws IOException {
        Files.writeString(root.resolve("wrong"), "[default]\naws_access_key_id=test\naws_secret_access_key=wrong\n");
        return Stream.of("wrong", "missing")
                .map(file -> new ArchiveLocation(
                        server.location().url(),
                        null,
                        server.location().endpoint(),
                        root.resolve(file).toString()))
                .toList();
    }
}

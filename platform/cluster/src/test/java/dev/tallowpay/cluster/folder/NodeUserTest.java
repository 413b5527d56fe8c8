package dev.tallowpay.cluster.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.security.auth.module.UnixSystem;
import dev.tallowpay.cluster.error.InputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeUserTest {
    private static final boolean IS_ROOT = new UnixSystem().getUid() == 0;
    private static final int NOBODY = 65534;

    @TempDir
    Path dir;

    @Test
    void rootIsRefusedOnceAnotherUserHasLaunchedANode() throws IOException {
        assertThatCode(new NodeUser(dir, true)::require).doesNotThrowAnyException();

        launchAsAnOrdinaryUser();

        assertThatThrownBy(new NodeUser(dir, true)::require)
                .isInstanceOf(InputException.class)
                .hasMessageContaining("Run this as that user");
        assertThatCode(new NodeUser(dir, false)::require).doesNotThrowAnyException();
    }

    @Test
    void rootSavesNothingThatItHasFetched() throws IOException {
        assertThat(new NodeUser(dir, true).mayWrite()).isTrue();
        launchAsAnOrdinaryUser();
        assertThat(new NodeUser(dir, true).mayWrite()).isFalse();
    }

    private void launchAsAnOrdinaryUser() throws IOException {
        Path config = Files.createFile(Files.createDirectory(dir.resolve("run")).resolve("store-0.properties"));
        if (IS_ROOT) {
            Files.setAttribute(config, "unix:uid", NOBODY);
        }
    }
}

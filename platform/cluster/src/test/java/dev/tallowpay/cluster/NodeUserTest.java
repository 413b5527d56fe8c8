package dev.tallowpay.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.security.auth.module.UnixSystem;
import dev.tallowpay.node.map.ClusterMap;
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
    void aMapThatRootHasFetchedBelongsToThatUser() throws IOException {
        assumeTrue(IS_ROOT, "needs root");
        launchAsAnOrdinaryUser();
        Folder folder = new Folder(dir);
        ClusterMap map = Planner.first(Topology.load("tiny"), 20_000);

        folder.keep(map);

        assertThat(Files.getAttribute(folder.maps().file(map.stamp()), "unix:uid"))
                .isEqualTo(NOBODY);
    }

    private void launchAsAnOrdinaryUser() throws IOException {
        Path config = Files.createFile(Files.createDirectory(dir.resolve("run")).resolve("store-0.properties"));
        if (IS_ROOT) {
            Files.setAttribute(config, "unix:uid", NOBODY);
        }
    }
}

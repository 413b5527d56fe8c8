package dev.tallowpay.cluster.folder;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Founded;
import dev.tallowpay.cluster.start.Setup;
import dev.tallowpay.cluster.topology.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretsTest {
    @Test
    void theLinkKeyAndTheViewDoNotGiveTheTokenKey(@TempDir Path dir) throws IOException {
        Cluster cluster = Founded.from(Setup.init(dir, Topology.load("tiny")));
        Folder folder = cluster.folder();

        assertThat(folder.tokenKey()).hasBinaryContent(cluster.tokenKey());
        assertThat(cluster.view().toByteString().toString(ISO_8859_1))
                .contains(Files.readString(folder.linkSecret()))
                .doesNotContain(Files.readString(folder.tokenKey()), Files.readString(folder.wrappingKey()));

        folder.write(folder.wrappingKey(), folder.read(folder.linkSecret()));
        assertThatThrownBy(cluster::tokenKey).hasMessageContaining("wrapping.key is not this cluster's");
        folder.delete(folder.wrappingKey());
        assertThatThrownBy(cluster::tokenKey).hasMessageContaining("wrapping.key is missing");
    }
}

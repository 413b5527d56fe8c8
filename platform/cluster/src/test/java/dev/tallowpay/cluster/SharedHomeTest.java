package dev.tallowpay.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.files.Folders;
import dev.tallowpay.node.map.BallotBox;
import dev.tallowpay.node.map.Motion;
import dev.tallowpay.node.map.Vote;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Hosts that have one state directory, and the cluster at the same path. Each takes that path in turn. */
class SharedHomeTest {
    @TempDir
    Path dir;

    @BeforeEach
    void voteOnHostA() throws IOException {
        Cluster cluster = Cluster.init(dir.resolve("handed-out"), Topology.load("tiny"));
        Folder a = freshCopy();
        a.setHost("a");
        new BallotBox(a.maps()).cast(new Motion(cluster.map().version() + 1, 1, Optional.empty()));
    }

    @Test
    void anotherHostsVoteIsNotTakenForAForgottenOne() throws IOException {
        Folder b = freshCopy();
        b.setHost("b");

        assertThat(look(b).forgetful()).isFalse();
    }

    @Test
    void theHostsOwnIsStillMissedWithOrWithoutItsName() throws IOException {
        Folder a = freshCopy();
        assertThat(look(a).forgetful()).isTrue();

        a.setHost("a");
        assertThat(look(a).forgetful()).isTrue();
    }

    private Folder freshCopy() throws IOException {
        Path path = dir.resolve("prod");
        Folders.delete(path);
        Folders.copy(dir.resolve("handed-out"), path);
        return new Folder(path);
    }

    private static Vote look(Folder folder) throws IOException {
        return new BallotBox(folder.maps()).cast(Motion.look(0));
    }
}

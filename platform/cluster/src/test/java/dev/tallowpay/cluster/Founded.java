package dev.tallowpay.cluster;

import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.folder.Secrets;
import dev.tallowpay.control.plan.Charters;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.Identity;
import java.util.List;
import java.util.Random;

/** Leaves a folder as its cluster's first start would, without any process. */
public final class Founded {
    private Founded() {}

    public static Cluster from(Cluster planned) {
        Random random = new Random(1);
        Folder folder = planned.folder();
        ClusterState charter = planned.view().toBuilder()
                .setIdentity(Identity.newBuilder().setIncarnation(1))
                .setLinkKeys(Keys.ringOf(List.of(Secrets.read(folder, folder.linkSecret()))))
                .build();
        ClusterState.Builder first = Charters.firstEntry(charter, random, key -> Secrets.wrap(folder, key))
                .edit();
        first.getGroupsBuilderList().forEach(group -> group.setStage(Group.Stage.SERVING));
        first.getHostsBuilderList().forEach(host -> host.setJoined(true));
        folder.view().keep(first.build());
        folder.write(folder.log(planned.slots().getFirst()), "");
        return Cluster.open(folder.dir());
    }
}

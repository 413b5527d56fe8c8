package dev.tallowpay.cli;

import dev.tallowpay.cluster.change.Recovery;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "recover",
        description =
                "Goes on with the hosts that answer, after most of the control group is lost for good. All tokens end.")
final class RecoverCommand implements Runnable {
    @Mixin
    private ClusterDir dir = new ClusterDir();

    @Override
    public void run() {
        new Recovery(dir.toChange().openOriginal(), new Progress()).run();
        System.out.println(
                "The cluster has new keys, so issue new tokens, and copy link.key to any host that returns. Run 'up' on each host that is left, and then 'status', which names any replica to replace.");
    }
}

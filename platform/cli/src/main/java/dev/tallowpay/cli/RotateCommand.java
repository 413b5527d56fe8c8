package dev.tallowpay.cli;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Rotation;
import dev.tallowpay.cluster.cut.KeyNews;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "rotate",
        description = "Replaces a key while the cluster runs. The old one is accepted until --retire.")
final class RotateCommand implements Callable<Integer> {
    @Mixin
    private ClusterDir dir = new ClusterDir();

    @Parameters(paramLabel = "KEY", description = "token or link.")
    private Rotation.Key key = Rotation.Key.TOKEN;

    @Option(names = "--retire", description = "Stops accepting the old key, and every token signed with it.")
    private boolean retire;

    @Override
    public Integer call() throws IOException {
        Cluster cluster = dir.toChange().openOriginal();
        KeyNews news = new KeyNews(cluster);
        try {
            change(new Rotation(cluster, key));
        } finally {
            // A step that fails may have changed the keys all the same.
            if (key == Rotation.Key.TOKEN) {
                news.spread().forEach(System.err::println);
            }
        }
        return ExitCode.OK;
    }

    private void change(Rotation rotation) throws IOException {
        if (retire) {
            rotation.retire();
            System.out.println("This machine's nodes accept only the new key.");
        } else {
            rotation.rotate();
            System.out.println("The new key is in use. The old one is accepted until you run this with --retire.");
        }
    }
}

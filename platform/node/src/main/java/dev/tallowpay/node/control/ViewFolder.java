package dev.tallowpay.node.control;

import dev.tallowpay.control.io.CheckedFile;
import dev.tallowpay.control.io.SavedFile;
import dev.tallowpay.control.node.ViewCache;
import dev.tallowpay.control.state.Views;
import dev.tallowpay.control.wire.ClusterState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Where the processes of one folder keep their views. Each file has one writer. */
public record ViewFolder(Path dir) {
    public SavedFile host(String name) {
        return new CheckedFile(dir, "host-" + name);
    }

    public SavedFile node(int id) {
        return new CheckedFile(dir, "node-" + id);
    }

    /** The folder's side of a replica's {@link Stamps}. */
    SavedFile stamps(int id) {
        return new CheckedFile(dir.resolve("stamps"), "node-" + id);
    }

    /** The newer of a node's own view and its host's. It is saved in the background. */
    public ViewCache open(int node, String host) throws IOException {
        ClusterState ofHost = new ViewCache(host(host)).view();
        ViewCache cache;
        try {
            cache = open(node);
        } catch (IOException damaged) {
            if (!ofHost.hasIdentity()) {
                throw damaged;
            }
            forget(node);
            cache = open(node);
        }
        cache.install(ofHost);
        if (ofHost.hasIdentity()
                && !Views.sameCluster(ofHost.getIdentity(), cache.view().getIdentity())) {
            throw new IOException("the views in " + dir + " show this node and its host in different clusters");
        }
        return cache;
    }

    long modifiedAt(String host) {
        return dir.resolve("host-" + host).toFile().lastModified();
    }

    private void forget(int node) throws IOException {
        Files.deleteIfExists(dir.resolve("node-" + node));
    }

    private ViewCache open(int node) throws IOException {
        return new ViewCache(node(node), Thread.ofPlatform().name("view-file").daemon()::start);
    }
}

package dev.tallowpay.cluster.remote;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.NodeConfigs;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.control.admin.Admin;
import dev.tallowpay.control.admin.Bootstrap;
import dev.tallowpay.control.io.SavedFile;
import dev.tallowpay.control.state.RefusedException;
import dev.tallowpay.control.wire.Response;
import dev.tallowpay.node.control.ControlClient;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** A command's line to the control group and the agents. */
public final class ControlSession implements AutoCloseable {
    private final Cluster cluster;
    private final ControlClient client;
    private volatile Response latest = Response.getDefaultInstance();

    public ControlSession(Cluster cluster) {
        this.cluster = cluster;
        Folder folder = cluster.folder();
        try {
            client = ControlClient.open(NodeConfigs.link(cluster, "", folder.linkSecret()), new SavedFile() {
                @Override
                public Optional<byte[]> read() {
                    return Optional.of(cluster.view().toByteArray());
                }

                @Override
                public void write(byte[] contents) {
                    throw new UnsupportedOperationException("a client only reads");
                }
            });
        } catch (IOException e) {
            throw new InputException("cannot use the secrets of " + folder.dir() + ": " + e.getMessage());
        }
    }

    public <T> CompletableFuture<T> admin(Function<Admin, CompletableFuture<T>> request) {
        return client.ask(calls ->
                request.apply(new Admin(calls, cluster.layout().contact(), cluster.view(), answer -> latest = answer)));
    }

    public <T> T bootstrap(Function<Bootstrap, CompletableFuture<T>> request) {
        return resultOf(client.ask(calls -> request.apply(new Bootstrap(calls, new SecureRandom()))));
    }

    /** The leader's word, if there is one in time. The cluster then goes by it. */
    public Optional<Response> status(Duration patience) {
        Optional<Response> status = admin(Admin::status)
                .thenApply(Optional::of)
                .completeOnTimeout(Optional.empty(), patience.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> Optional.empty())
                .join();
        status.map(Response::getState).ifPresent(cluster::learn);
        return status;
    }

    /** The last that a leader has answered. */
    public Response latest() {
        return latest;
    }

    /** Waits, and throws a refusal as bad input. */
    public static <T> T resultOf(CompletableFuture<T> request) {
        try {
            return request.join();
        } catch (CompletionException e) {
            throw switch (e.getCause()) {
                case RefusedException refused -> new InputException(refused);
                case RuntimeException other -> other;
                case null, default -> e;
            };
        }
    }

    @Override
    public void close() {
        client.close();
    }
}

package dev.tallowpay.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** A request that is ready to be sent. It is immutable, and nothing is sent until you ask. */
public class Call<T> {
    final Gateways gateways;
    final Request<T> request;

    Call(Gateways gateways, Request<T> request) {
        this.gateways = gateways;
        this.request = request;
    }

    /**
     * Sends the request, and again whenever the gateway books a retry, until there is a result or the client's
     * patience ends. Do not wrap this in retries of your own. Cancelling the future stops further attempts.
     */
    public CompletableFuture<Result<T>> sendAsync() {
        return sendSince(System.nanoTime());
    }

    /** The patience counts from {@code startedAt}. */
    final CompletableFuture<Result<T>> sendSince(long startedAt) {
        return new Attempts<>(gateways, request, startedAt).start();
    }

    /** {@link #sendAsync}, and waits. */
    public Result<T> send() throws InterruptedException {
        return await(sendAsync());
    }

    static <T> T await(CompletableFuture<T> future) throws InterruptedException {
        try {
            return future.get();
        } catch (InterruptedException e) {
            future.cancel(true);
            throw e;
        } catch (ExecutionException e) {
            throw new IllegalStateException("the call could not be made", e.getCause());
        }
    }
}

package dev.tallowpay.client;

import dev.tallowpay.client.Messages.Problem;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;

/** A request that is ready to be sent. It is thread-safe, and nothing is sent until you ask. */
public class Call<T> {
    private static final Problem OTHER_ACCOUNT =
            new Problem(0, "other_account", "not sent: this write has gone out with another account's token", null);

    final Gateways gateways;
    final Request<T> request;

    private final KeyOwner owner = new KeyOwner();

    /** The sends that have begun and have not ended in a refusal. */
    private final AtomicInteger unrefused = new AtomicInteger();

    Call(Gateways gateways, Request<T> request) {
        this.gateways = gateways;
        this.request = request;
    }

    /**
     * Sends the request, and again whenever the gateway books a retry, until there is a result or the client's
     * patience ends. Do not wrap this in retries of your own. Cancelling the future stops further attempts.
     *
     * <p>A refusal is reported as {@link Outcome#UNKNOWN} if another send of this object may have taken effect.
     */
    public CompletableFuture<Result<T>> sendAsync() {
        long startedAt = System.nanoTime();
        if (!request.write()) {
            return start(request, startedAt, new Tokens(gateways.settings));
        }
        unrefused.incrementAndGet();
        CompletableFuture<Result<T>> sent = start(request, startedAt, new Tokens(gateways.settings));
        return cancelling(sent, sent.thenApply(this::withOtherSends));
    }

    /** Cancelling does not travel back from a dependent future by itself. */
    static <V> CompletableFuture<V> cancelling(CompletableFuture<?> source, CompletableFuture<V> dependent) {
        dependent.whenComplete((result, failure) -> source.cancel(true));
        return dependent;
    }

    private Result<T> withOtherSends(Result<T> result) {
        return result.outcome() == Outcome.REFUSED && unrefused.decrementAndGet() > 0
                ? Result.failed(Outcome.UNKNOWN, result.problem().orElseThrow())
                : result;
    }

    /** Sends this call's request, or the one that closes its key. The patience counts from {@code startedAt}. */
    final <V> CompletableFuture<Result<V>> start(Request<V> what, long startedAt, Tokens tokens) {
        Optional<Bearer> bearer = what.write() ? tokens.bearer() : Optional.empty();
        if (!bearer.map(owner::admit).orElse(true)) {
            return CompletableFuture.completedFuture(Result.failed(Outcome.REFUSED, OTHER_ACCOUNT));
        }
        CompletableFuture<Result<V>> sent = new Attempts<>(gateways, what, tokens, startedAt).start();
        return cancelling(sent, sent.thenApply(result -> {
            bearer.ifPresent(sender -> owner.ended(sender, result));
            return result;
        }));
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
            throw new IllegalStateException("the call broke off, perhaps after an attempt had left", e.getCause());
        }
    }
}

package dev.tallowpay.client;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.client.Messages.KeyState;
import dev.tallowpay.client.Messages.Problem;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A change together with its idempotency key. However often it is sent, it takes effect at most once.
 *
 * <p>After {@link Outcome#REFUSED} or {@link Outcome#UNKNOWN}, keep this object and {@link #send} it again later, or
 * {@link #close} it. Making a new one for the same purchase can pay twice, even after a refusal: a proxy may have sent
 * an attempt that this library never saw.
 */
public final class Write<T> extends Call<T> {
    /** What a replay gets only if another request applied its key: this one differs, or could never have been applied. */
    private static final Set<String> OF_ANOTHER_REQUEST =
            Set.of("key_reused", "invalid_field", "forbidden", "body_too_large", "invalid_offer", "offer_required");

    Write(Gateways gateways, Request<T> request) {
        super(gateways, request);
    }

    /** Store this before sending, and {@link #withKey} takes the write up again after a restart. */
    public String key() {
        return requireNonNull(request.key());
    }

    /**
     * The same change under a key of your own, such as your order number: 1 to 255 printable ASCII characters. With any
     * other key it is {@link Outcome#REFUSED} without being sent.
     */
    public Write<T> withKey(String key) {
        return new Write<>(
                gateways,
                new Request<>(request.method(), request.target(), true, key, request.body(), request.answer()));
    }

    /**
     * Gives the write up, and finds out whether it was too late for that. The result is {@link Outcome#APPLIED} with
     * the first answer, or {@link Outcome#NOT_APPLIED} for good; or {@link Outcome#UNKNOWN} if the service cannot be
     * reached, in which case close it again later. It is {@link Outcome#REFUSED} only if the key belongs to another
     * request, or is not a valid key. Cancelling the future stops further attempts.
     */
    public CompletableFuture<Result<T>> closeAsync() {
        if (Flaws.ofKey(key()).isPresent()) {
            // Is refused unsent, and says why.
            return sendAsync();
        }
        long startedAt = System.nanoTime();
        var tokens = new Tokens(gateways.settings);
        var closing = start(Request.toClose(key()), startedAt, tokens);
        var nextStep = closing.thenApply(closed -> afterClose(closed, startedAt, tokens));
        CompletableFuture<Result<T>> result = nextStep.thenCompose(step -> step);
        nextStep.thenAccept(step -> cancelling(step, result));
        return cancelling(closing, result);
    }

    /** {@link #closeAsync}, and waits. */
    public Result<T> close() throws InterruptedException {
        return await(closeAsync());
    }

    private CompletableFuture<Result<T>> afterClose(Result<KeyState> closed, long startedAt, Tokens tokens) {
        if (closed.value().isEmpty()) {
            return CompletableFuture.completedFuture(
                    Result.failed(Outcome.UNKNOWN, closed.problem().orElseThrow()));
        }
        if (closed.orElseThrow().state().equals(Outcome.NOT_APPLIED.label())) {
            return CompletableFuture.completedFuture(Result.failed(
                    Outcome.NOT_APPLIED, new Problem(410, "key_closed", "the key is settled without effect", null)));
        }
        // The key is settled, so this can only be a replay.
        CompletableFuture<Result<T>> sent = start(request, startedAt, tokens);
        return cancelling(
                sent,
                sent.thenApply(replay -> replay.problem()
                        .filter(problem -> !OF_ANOTHER_REQUEST.contains(problem.code()))
                        .map(problem -> Result.<T>failed(Outcome.UNKNOWN, problem))
                        .orElse(replay)));
    }
}

package dev.tallowpay.client;

import dev.tallowpay.overload.threads.OwnThreads;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The tokens of one send or close. The first is the caller's, and the later ones speak for the same account. */
final class Tokens {
    /** For the whole process, since a supplier may hang for good. */
    private static final Semaphore RENEWALS = new Semaphore(64);

    /** Each renewal gets a new thread, so that it finds nothing which another caller's supplier left there. */
    private static final ThreadFactory THREADS = new OwnThreads("tallowpay-client-token");

    final CompletableFuture<String> first;

    private final Supplier<String> supplier;

    /** Asks on the caller's thread, whose context the supplier may need. */
    Tokens(ClientSettings settings) {
        supplier = settings.token();
        first = CompletableFuture.supplyAsync(supplier, Runnable::run);
    }

    /** Empty if there is no first token, or it does not say whose it is. */
    Optional<Bearer> bearer() {
        return first.isCompletedExceptionally()
                ? Optional.empty()
                : Optional.ofNullable(first.join()).flatMap(Bearer::of);
    }

    /** The token for a retry, which comes on the loop. Failing the result interrupts the supplier. */
    CompletableFuture<String> renew(Executor loop) {
        if (!RENEWALS.tryAcquire()) {
            return first;
        }
        var asked = new CompletableFuture<String>();
        Thread thread = THREADS.newThread(() -> asked.completeAsync(this::askAgain, Runnable::run));
        thread.start();
        CompletableFuture<String> renewed = asked.whenCompleteAsync((token, failure) -> {}, loop);
        renewed.whenComplete((token, failure) -> thread.interrupt());
        return renewed;
    }

    private @Nullable String askAgain() {
        try {
            String token = supplier.get();
            return token == null || isCallers(token) ? token : first.join();
        } finally {
            RENEWALS.release();
        }
    }

    private boolean isCallers(String token) {
        return bearer().flatMap(caller -> Bearer.of(token).filter(caller::sameAccountAs))
                .isPresent();
    }
}

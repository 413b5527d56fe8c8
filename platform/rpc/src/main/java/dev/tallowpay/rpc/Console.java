package dev.tallowpay.rpc;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Answers an operator's commands, which reach a node's link port from a {@link ConsoleClient} that holds the link key.
 * They pass outside overload control, one at a time on each connection.
 */
@FunctionalInterface
public interface Console {
    Console NONE = words -> CompletableFuture.failedFuture(new IllegalArgumentException("no command " + words));

    /** Called on the loop. The answer may be completed on any thread; the operator is told the message of a failure. */
    CompletableFuture<byte[]> answer(List<String> words);
}

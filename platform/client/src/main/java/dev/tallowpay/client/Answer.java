package dev.tallowpay.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.util.concurrent.CompletableFuture;

/** A whole HTTP response. */
record Answer(int status, HttpHeaders headers, String body) {
    /**
     * Sends a request. Failing the result cancels it.
     *
     * <p>The answer is taken from its body's reader. The JDK completes its own future on the common pool, whatever executor
     * the client has, and the application may keep that pool busy. Only failures wait for it.
     */
    static CompletableFuture<Answer> to(HttpRequest request, HttpClient http) {
        var answer = new CompletableFuture<Answer>();
        CompletableFuture<?> sent = http.sendAsync(request, head -> {
            BodySubscriber<String> reader = BodySubscribers.ofString(UTF_8);
            reader.getBody().thenAccept(body -> answer.complete(new Answer(head.statusCode(), head.headers(), body)));
            return reader;
        });
        sent.whenComplete((response, failure) -> {
            if (failure != null) {
                answer.completeExceptionally(failure);
            }
        });
        answer.whenComplete((whole, failure) -> {
            if (failure != null) {
                sent.cancel(true);
            }
        });
        return answer;
    }
}

package dev.tallowpay.adapters.http;

import java.net.URI;
import java.net.http.HttpClient.Redirect;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscribers;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/** One request of a chain of redirects, and the rules for the next. They are those of the JDK's client. */
record Hop(HttpRequest request, Redirect policy, int number, long startedAt) {
    private static final int MOST_HOPS = 5;
    private static final Set<Integer> REDIRECTS = Set.of(301, 302, 303, 307, 308);
    private static final Set<String> FOR_ONE_ORIGIN = Set.of("authorization", "cookie", "origin", "referer", "host");

    Hop(HttpRequest request, Redirect policy) {
        this(request, policy, 1, System.nanoTime());
    }

    /** The application's handler gets only the last response. */
    <T> BodyHandler<T> reading(BodyHandler<T> handler) {
        return head -> next(head.statusCode(), head.headers()).isPresent()
                ? BodySubscribers.replacing(null)
                : handler.apply(head);
    }

    /** Empty if this response is the last, as one is whose {@code Location} cannot be called. */
    Optional<Hop> next(int status, HttpHeaders headers) {
        if (!REDIRECTS.contains(status) || number == MOST_HOPS) {
            return Optional.empty();
        }
        try {
            return headers.firstValue("Location")
                    .map(request.uri()::resolve)
                    .filter(this::allows)
                    .map(target -> to(target, status));
        } catch (IllegalArgumentException noHttpUrl) {
            return Optional.empty();
        }
    }

    private boolean allows(URI target) {
        return policy == Redirect.ALWAYS || sameScheme(target) || "https".equalsIgnoreCase(target.getScheme());
    }

    private boolean sameScheme(URI target) {
        return request.uri().getScheme().equalsIgnoreCase(target.getScheme());
    }

    private Hop to(URI target, int status) {
        boolean sameOrigin =
                sameScheme(target) && request.uri().getRawAuthority().equals(target.getRawAuthority());
        HttpRequest.Builder next = HttpRequest.newBuilder(
                        request, (name, value) -> sameOrigin || !FOR_ONE_ORIGIN.contains(name.toLowerCase(Locale.ROOT)))
                .uri(target);
        if (status == 303 || (status < 303 && request.method().equals("POST"))) {
            next.GET();
        }
        long now = System.nanoTime();
        request.timeout()
                .map(timeout -> timeout.minusNanos(now - startedAt))
                .ifPresent(left -> next.timeout(left.isNegative() || left.isZero() ? Duration.ofNanos(1) : left));
        return new Hop(next.build(), policy, number + 1, now);
    }
}

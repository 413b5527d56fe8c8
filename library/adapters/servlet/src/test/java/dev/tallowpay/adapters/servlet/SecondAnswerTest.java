package dev.tallowpay.adapters.servlet;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.service.Errand;
import dev.tallowpay.overload.service.Route;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Jersey answers an exception twice, the second time after it has completed the request. */
@Timeout(120)
class SecondAnswerTest {
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @ParameterizedTest
    @EnumSource
    void whatFollowsARefusalDoesNotReachTheNextRequest(Container container, @TempDir Path folder) throws Exception {
        var site = new Site(container, folder);
        var refused = new CompletableFuture<HttpServletResponse>();
        site.put("/refused", (request, response) -> {
            AsyncContext async = request.startAsync();
            new Route("stock", Clock.SYSTEM)
                    .leave(requireNonNull(Errand.current()))
                    .failed();
            refused.complete(response);
            Site.later(() -> {
                response.sendError(500);
                async.complete();
            });
        });
        site.put("/next", (request, response) -> {
            answerAgain(refused.join());
            response.getWriter().print("served");
        });
        try {
            assertThat(get(site, "/guarded/refused").statusCode()).isEqualTo(503);
            HttpResponse<String> next = get(site, "/bare/next");

            assertThat(next.statusCode()).isEqualTo(200);
            assertThat(next.body()).isEqualTo("served");
        } finally {
            site.stop();
        }
    }

    private static void answerAgain(HttpServletResponse response) throws IOException {
        response.setContentLength(4);
        response.setStatus(500);
        response.getOutputStream().print("oops");
        response.getOutputStream().flush();
        if (!response.isCommitted()) {
            response.sendError(500);
        }
    }

    private HttpResponse<String> get(Site site, String path) throws Exception {
        return http.send(HttpRequest.newBuilder(site.uri(path)).build(), BodyHandlers.ofString());
    }
}

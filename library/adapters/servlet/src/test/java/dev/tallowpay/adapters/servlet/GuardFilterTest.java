package dev.tallowpay.adapters.servlet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.service.Errand;
import dev.tallowpay.overload.service.Position;
import dev.tallowpay.overload.service.Trouble;
import dev.tallowpay.overload.service.UnansweredException;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.catalina.LifecycleException;
import org.apache.catalina.startup.Tomcat;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class GuardFilterTest {
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Tomcat tomcat = new Tomcat();
    private final BlockingQueue<AsyncContext> suspended = new LinkedBlockingQueue<>();

    @BeforeEach
    void start(@TempDir Path folder) throws LifecycleException {
        tomcat.setSilent(true);
        tomcat.setBaseDir(folder.toString());
        tomcat.setPort(0);
        tomcat.getConnector().setProperty("address", "127.0.0.1");
        tomcat.addContext("", null)
                .addServletContainerInitializer(
                        (classes, context) -> {
                            var filter = context.addFilter("guard", new GuardFilter(Position.EDGE));
                            filter.setAsyncSupported(true);
                            filter.addMappingForUrlPatterns(
                                    EnumSet.of(DispatcherType.REQUEST, DispatcherType.ASYNC), false, "/*");
                            var servlet = context.addServlet("application", new Application());
                            servlet.setAsyncSupported(true);
                            servlet.addMapping("/*");
                        },
                        null);
        tomcat.start();
    }

    @AfterEach
    void stop() throws LifecycleException {
        suspended.forEach(AsyncContext::complete);
        tomcat.stop();
        tomcat.destroy();
    }

    @Test
    void aRefusalFromBelowBecomesABooked503() {
        assertBooked(get("/refused").join(), 503);
    }

    @Test
    void alsoAfterAnAsynchronousDispatch() throws InterruptedException {
        CompletableFuture<HttpResponse<String>> response = get("/suspend");
        suspended.take().dispatch("/refused");

        assertBooked(response.join(), 503);
    }

    @Test
    void aStatusSetFromAnotherThreadGetsItsHint() throws InterruptedException {
        CompletableFuture<HttpResponse<String>> response = get("/suspend");
        AsyncContext async = suspended.take();
        ((HttpServletResponse) async.getResponse()).setStatus(429);
        async.complete();

        assertBooked(response.join(), 429);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/quota/before", "/quota/after", "/quota/after-body"})
    void anApplicationsOwnTimeStandsAlone(String path) {
        HttpResponse<String> response = get(path).join();

        assertThat(response.statusCode()).isEqualTo(429);
        assertThat(response.headers().allValues("Retry-After")).containsExactly("3600");
        assertThat(response.headers().map()).doesNotContainKeys("Retry-After-Ms", "Retry-Ticket");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/busy/error",
                "/busy/flushed",
                "/busy/long",
                "/busy/sized",
                "/busy/reset",
                "/refused-once-suspended",
                "/timeout"
            })
    void everyOtherWayToSayBusyIsBooked(String path) {
        HttpResponse<String> response = get(path).join();

        assertBooked(response, 503);
        assertThat(response.headers().firstValue("Retry-Share")).isPresent();
    }

    @Test
    void aStatusThatIsTakenBackLeavesNoHint() {
        HttpResponse<String> response = get("/second-thoughts").join();

        assertThat(response.statusCode()).isEqualTo(200);
        assertThat(response.headers().map()).doesNotContainKeys("Retry-After", "Retry-After-Ms", "Retry-Ticket");
    }

    @Test
    void theContainersOwnTasksAreOnTheErrand() {
        assertThat(get("/task").join().statusCode()).isEqualTo(204);
    }

    @Test
    void aBugStaysABug() {
        HttpResponse<String> response = get("/bug").join();

        assertThat(response.statusCode()).isEqualTo(500);
        assertThat(response.headers().firstValue("Retry-After")).isEmpty();
    }

    @Test
    void readsTheCallersHeaders() {
        assertThat(get("/", "Attempt", "2").join().body()).isEqualTo("retry true");
        assertThat(get("/").join().body()).isEqualTo("retry false");
        assertThat(get("/", "Deadline-Ms", "0").join().statusCode()).isEqualTo(504);
        assertThat(get("/", "Deadline-Ms", "<b>").join().statusCode()).isEqualTo(400);
    }

    /** A filter that let go of a request on returning would take each of these for an answer, and see no stall. */
    @Test
    void suspendedRequestsCountAsInFlight() {
        var first = new CompletableFuture<HttpResponse<String>>();
        for (int sent = 0; sent < 500 && !first.isDone(); sent++) {
            get("/suspend").thenAccept(first::complete);
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }

        assertBooked(first.join(), 503);
    }

    private static void assertBooked(HttpResponse<String> response, int status) {
        assertThat(response.statusCode()).isEqualTo(status);
        assertThat(response.headers().firstValueAsLong("Retry-After").orElseThrow())
                .isGreaterThanOrEqualTo(1);
        assertThat(response.headers().firstValue("Retry-Ticket")).isPresent();
    }

    private CompletableFuture<HttpResponse<String>> get(String path, String... header) {
        var request = HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + tomcat.getConnector().getLocalPort() + path));
        if (header.length > 0) {
            request.headers(header);
        }
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    private final class Application extends HttpServlet {
        @Override
        protected void doGet(HttpServletRequest request, HttpServletResponse response) throws IOException {
            switch (request.getRequestURI()) {
                case "/refused" ->
                    throw new UncheckedIOException(new UnansweredException(Trouble.UNAVAILABLE, "stalled", null));
                case "/bug" -> throw new IllegalStateException("a bug, thrown on purpose");
                case "/quota/before" -> {
                    response.setIntHeader("Retry-After", 3600);
                    response.sendError(429);
                }
                case "/quota/after" -> {
                    response.setStatus(429);
                    response.addHeader("Retry-After", "3600");
                }
                case "/quota/after-body" -> {
                    response.setStatus(429);
                    response.getWriter().print("over quota");
                    response.setHeader("Retry-After", "3600");
                }
                case "/busy/error" -> response.sendError(503, "busy");
                case "/busy/flushed" -> {
                    var writer = response.getWriter();
                    response.setStatus(503);
                    writer.flush();
                }
                case "/busy/long" -> {
                    response.setStatus(503);
                    response.getOutputStream().write(new byte[100_000]);
                }
                case "/busy/sized" -> {
                    response.setStatus(503);
                    response.setContentLength(4);
                    response.getOutputStream().print("busy");
                }
                case "/busy/reset" -> {
                    response.setStatus(429);
                    response.reset();
                    response.setStatus(503);
                }
                case "/second-thoughts" -> {
                    response.setStatus(503);
                    response.setStatus(200);
                }
                case "/refused-once-suspended" -> {
                    request.startAsync().setTimeout(0);
                    throw new UnansweredException(Trouble.UNAVAILABLE, "stalled", null);
                }
                case "/timeout" -> {
                    AsyncContext async = request.startAsync();
                    async.setTimeout(1);
                    async.addListener(new BusyOnTimeout(response));
                }
                case "/task" -> {
                    AsyncContext async = request.startAsync();
                    async.start(() -> {
                        response.setStatus(Errand.current() == null ? 500 : 204);
                        async.complete();
                    });
                }
                case "/suspend" -> suspended.add(request.startAsync());
                default ->
                    response.getWriter()
                            .print("retry "
                                    + Objects.requireNonNull(Errand.current()).retry());
            }
        }
    }

    private record BusyOnTimeout(HttpServletResponse response) implements AsyncListener {
        @Override
        public void onTimeout(AsyncEvent event) {
            response.setStatus(503);
            event.getAsyncContext().complete();
        }

        @Override
        public void onComplete(AsyncEvent event) {}

        @Override
        public void onError(AsyncEvent event) {}

        @Override
        public void onStartAsync(AsyncEvent event) {}
    }
}

package dev.tallowpay.adapters.servlet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.service.Errand;
import dev.tallowpay.overload.service.Position;
import dev.tallowpay.overload.service.Route;
import dev.tallowpay.overload.service.Trouble;
import dev.tallowpay.overload.service.UnansweredException;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.RequestDispatcher;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.ServletResponseWrapper;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.catalina.LifecycleException;
import org.apache.catalina.startup.Tomcat;
import org.apache.coyote.http2.Http2Protocol;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
        tomcat.getConnector().addUpgradeProtocol(new Http2Protocol());
        tomcat.addContext("", null)
                .addServletContainerInitializer(
                        (classes, context) -> {
                            var filter = context.addFilter("guard", new GuardFilter(Position.EDGE));
                            filter.setAsyncSupported(true);
                            filter.addMappingForUrlPatterns(
                                    EnumSet.of(DispatcherType.REQUEST, DispatcherType.ASYNC), false, "/*");
                            filter.addMappingForUrlPatterns(EnumSet.of(DispatcherType.INCLUDE), false, "/refused");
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

    @ParameterizedTest
    @ValueSource(strings = {"/failed/plainly", "/failed/and-threw", "/failed/and-went-on"})
    void anApplicationsOwn500GetsItsErrorPage(String path) {
        HttpResponse<String> response = get(path).join();

        assertThat(response.statusCode()).isEqualTo(500);
        assertThat(response.body()).contains("out of order").doesNotContain("afterthought");
        assertThat(response.headers().map()).doesNotContainKey("Retry-After");
    }

    @ParameterizedTest
    @CsvSource({
        "/unexplained, 500",
        "/forward/failed/plainly, 500",
        "/forward/lost-call/bug, 500",
        "/forward/lost-call/went-on, 500",
        "/forward/lost-call/bad-form, 400"
    })
    void anErrorWithAnotherCauseStaysWhatItIs(String path, int status) {
        HttpResponse<String> response = get(path).join();

        assertThat(response.statusCode()).isEqualTo(status);
        assertThat(response.headers().map()).doesNotContainKey("Retry-After");
    }

    @Test
    void printfReadsEachArgumentOnce() {
        assertThat(get("/row").join().body()).isEqualTo("row 1");
    }

    @Test
    void aLongPrintfLeavesWithItsHint() {
        assertThat(get("/busy/printf").join().headers().firstValue("Retry-After"))
                .isPresent();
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
    @ValueSource(strings = {"/quota/before", "/quota/after", "/quota/after-body", "/forward/quota/after"})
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
                "/busy/sized-last",
                "/busy/sized-last-by-header",
                "/busy/then-forwarded",
                "/forward/busy/bare",
                "/refused-in-task",
                "/refused-as-500",
                "/refused-after-500",
                "/refused-after-two-500s",
                "/refused-after-500-and-reset",
                "/refused-as-problem",
                "/refused-as-400",
                "/refused-in-form",
                "/refused-in-include",
                "/unexplained/suspended",
                "/forward/unexplained",
                "/refused-once-suspended",
                "/timeout"
            })
    void everyOtherWayToSayBusyIsBooked(String path) {
        HttpResponse<String> response = get(path).join();

        assertBooked(response, 503);
        assertThat(response.headers().firstValue("Retry-Share")).isPresent();
    }

    @Test
    void noBodyFollowsARefusalOverHttp2() throws Exception {
        var request = HttpRequest.newBuilder(uri("/refused-after-two-500s")).version(HttpClient.Version.HTTP_2);
        HttpResponse<String> response = http.send(request.build(), HttpResponse.BodyHandlers.ofString());

        assertThat(response.version()).isEqualTo(HttpClient.Version.HTTP_2);
        assertBooked(response, 503);
        assertThat(response.body()).isEmpty();
    }

    @Test
    void aRefusalIsNotCachedAsTheAnswerWouldHaveBeen() {
        assertThat(get("/refused-cacheable").join().headers().map())
                .containsEntry("cache-control", List.of("no-store"))
                .containsEntry("cdn-cache-control", List.of("no-store"))
                .containsEntry("access-control-allow-origin", List.of("*"));
        assertThat(get("/refused-as-problem").join().headers().allValues("Cache-Control"))
                .containsExactly("no-store");
    }

    /** Jetty does so with a write of this size, and in the {@code complete} of its own context. */
    @ParameterizedTest
    @ValueSource(strings = {"/unseen/page", "/unseen/timeout"})
    void theHintIsThereWhereAContainerMaySendTheHeadUnasked(String path) {
        assertBooked(get(path).join(), 503);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/second-thoughts", "/forward/second-thoughts"})
    void aStatusThatIsTakenBackLeavesNoHint(String path) {
        HttpResponse<String> response = get(path).join();

        assertThat(response.statusCode()).isEqualTo(200);
        assertThat(response.headers().map()).doesNotContainKeys("Retry-After", "Retry-After-Ms", "Retry-Ticket");
    }

    @Test
    void theContainersOwnTasksAreOnTheErrand() {
        assertThat(get("/task").join().statusCode()).isEqualTo(204);
    }

    @ParameterizedTest
    @CsvSource({"/resumed/outer, outer", "/same-context, true", "/formatted, 1.299"})
    void whatTheContainerDoesIsUnchanged(String path, String body) {
        assertThat(get(path).join().body()).isEqualTo(body);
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
        var request = HttpRequest.newBuilder(uri(path));
        if (header.length > 0) {
            request.headers(header);
        }
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    private URI uri(String path) {
        return URI.create("http://127.0.0.1:" + tomcat.getConnector().getLocalPort() + path);
    }

    private final class Application extends HttpServlet {
        @Override
        @SuppressWarnings("DefaultLocale") // The container's choice is what is tested.
        protected void doGet(HttpServletRequest request, HttpServletResponse response)
                throws IOException, ServletException {
            var refusal = new UncheckedIOException(new UnansweredException(Trouble.UNAVAILABLE, "stalled", null));
            if (request.getDispatcherType() == DispatcherType.INCLUDE) {
                throw refusal;
            }
            switch (request.getRequestURI()) {
                case "/refused-in-include" -> {
                    response.getWriter().print("head");
                    request.getRequestDispatcher("/refused").include(request, response);
                    response.getWriter().print("foot");
                }
                case "/resumed/outer", "/resumed/inner" -> {
                    String name = request.getRequestURI().substring("/resumed/".length());
                    if (request.getDispatcherType() == DispatcherType.ASYNC) {
                        response.getWriter().print(name);
                    } else if (name.equals("outer")) {
                        request.getRequestDispatcher("/resumed/inner").forward(request, response);
                    } else {
                        request.startAsync().dispatch();
                    }
                }
                case "/same-context" -> {
                    AsyncContext async = request.startAsync();
                    async.setTimeout(1);
                    async.addListener((OnTimeout) event -> {
                        var contexts = new IdentityHashMap<AsyncContext, Boolean>();
                        List.of(async, request.getAsyncContext(), event.getAsyncContext())
                                .forEach(context -> contexts.put(context, true));
                        response.getWriter().print(contexts.size() == 1);
                        event.getAsyncContext().complete();
                    });
                }
                case "/formatted" -> {
                    // Jetty's writer formats in the response's locale.
                    var german = new PrintWriter(response.getWriter()) {
                        @Override
                        @SuppressWarnings("AnnotateFormatMethod")
                        public PrintWriter format(String format, Object... values) {
                            return format(Locale.GERMANY, format, values);
                        }
                    };
                    SealingWriter.around(german, (HintingResponse) response).printf("%,d", 1299);
                }
                case "/forward/busy/bare",
                        "/forward/quota/after",
                        "/forward/second-thoughts",
                        "/forward/unexplained",
                        "/forward/failed/plainly",
                        "/forward/lost-call/bug",
                        "/forward/lost-call/went-on",
                        "/forward/lost-call/bad-form" ->
                    request.getRequestDispatcher(request.getRequestURI().substring("/forward".length()))
                            .forward(request, response);
                case "/busy/then-forwarded" -> {
                    response.setStatus(503);
                    getServletContext().getRequestDispatcher("/").forward(request, response);
                }
                case "/busy/bare" -> response.setStatus(503);
                case "/busy/sized-last" -> {
                    response.setStatus(503);
                    response.getOutputStream().print("busy");
                    response.setContentLength(4);
                }
                case "/busy/sized-last-by-header" -> {
                    response.setStatus(503);
                    response.getOutputStream().print("busy");
                    response.addHeader("content-length", "4");
                }
                case "/refused-in-task" ->
                    request.startAsync().start(() -> {
                        throw refusal;
                    });
                case "/refused-as-500" -> {
                    request.setAttribute(RequestDispatcher.ERROR_EXCEPTION, refusal);
                    response.sendError(500);
                }
                case "/refused-after-500" -> {
                    response.sendError(500, "Request failed.");
                    throw refusal;
                }
                case "/refused-after-two-500s" -> {
                    call().failed();
                    response.sendError(500, "Request failed.");
                    response.setContentLength(6); // Jersey 3.1's default mapper answers too.
                    response.setStatus(500);
                    response.getOutputStream().print("failed");
                    throw refusal;
                }
                case "/refused-after-500-and-reset" -> {
                    call().failed();
                    response.sendError(500, "Request failed.");
                    try {
                        response.resetBuffer(); // As Spring does when an exception passes through it.
                    } catch (IllegalStateException committed) {
                        refusal.addSuppressed(committed);
                    }
                    throw refusal;
                }
                case "/refused-as-400" -> {
                    request.setAttribute("some.framework.ERROR", new IllegalArgumentException(refusal));
                    response.sendError(400);
                }
                case "/row" ->
                    response.getWriter()
                            .printf(
                                    "row %s",
                                    new Object() {
                                        private int row;

                                        @Override
                                        public String toString() {
                                            return Integer.toString(++row);
                                        }
                                    });
                case "/busy/printf" -> {
                    response.setStatus(503);
                    response.getWriter().printf("%100000s", "busy");
                }
                case "/refused-in-form" -> {
                    request.setAttribute("some.framework.ERROR", new BadForm(new IllegalArgumentException(refusal)));
                    response.sendError(400);
                }
                case "/unexplained" -> {
                    call().failed();
                    response.sendError(500);
                }
                case "/unexplained/suspended" -> {
                    AsyncContext async = request.startAsync();
                    call().failed();
                    response.sendError(500);
                    if (!response.isCommitted()) {
                        response.setStatus(500); // Jersey's second answer.
                    }
                    async.complete();
                }
                case "/lost-call/bug" -> {
                    call().failed();
                    request.setAttribute("some.framework.ERROR", new IllegalStateException("a bug"));
                    response.sendError(500);
                }
                case "/lost-call/went-on" -> {
                    call().failed();
                    Route.Trip answered = call();
                    answered.replied(null, name -> null);
                    answered.failed();
                    response.sendError(500);
                }
                case "/lost-call/bad-form" -> {
                    call().failed();
                    request.setAttribute("some.framework.ERROR", new BadForm(new NumberFormatException()));
                    response.sendError(400);
                }
                case "/refused-as-problem" -> {
                    response.setHeader("Cache-Control", "public, max-age=600");
                    request.setAttribute("some.framework.ERROR", new IllegalStateException(refusal));
                    response.setStatus(500);
                    response.getOutputStream().print("{}");
                    response.flushBuffer();
                }
                case "/failed/plainly" -> response.sendError(500, "out of order");
                case "/failed/and-threw" -> {
                    response.sendError(500, "out of order");
                    throw new IllegalStateException("out of order, on purpose");
                }
                case "/failed/and-went-on" -> {
                    response.sendError(500, "out of order");
                    response.setStatus(200);
                    response.getWriter().print("afterthought");
                    response.flushBuffer();
                }
                case "/refused-cacheable" -> {
                    response.setHeader("Cache-Control", "public, max-age=600");
                    response.setHeader("CDN-Cache-Control", "max-age=600");
                    response.setHeader("Access-Control-Allow-Origin", "*");
                    throw refusal;
                }
                case "/unseen/page" -> {
                    response.setBufferSize(32 * 1024);
                    response.setStatus(503);
                    response.getOutputStream().write(new byte[12 * 1024]);
                    sendHeadUnseen(response);
                }
                case "/refused" -> throw refusal;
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
                case "/timeout", "/unseen/timeout" -> {
                    AsyncContext async = request.startAsync();
                    async.setTimeout(1);
                    async.addListener(
                            new BusyOnTimeout(response, request.getRequestURI().startsWith("/unseen")));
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

    private static Route.Trip call() throws UnansweredException {
        return new Route("stock", Clock.SYSTEM).leave(Errand.current());
    }

    /** Has the shape of Spring's {@code BindException}, with a broken rule and a failed conversion. */
    public static final class BadForm extends Exception {
        private static final long serialVersionUID = 1;
        private final Exception conversion;

        BadForm(Exception conversion) {
            this.conversion = conversion;
        }

        public List<BadField> getAllErrors() {
            return List.of(new BadField("must not be blank"), new BadField(conversion));
        }
    }

    public record BadField(Object source) {
        public <T> T unwrap(Class<T> type) {
            return type.cast(source);
        }
    }

    private static void sendHeadUnseen(ServletResponse guarded) throws IOException {
        ((ServletResponseWrapper) guarded).getResponse().flushBuffer();
    }

    private record BusyOnTimeout(HttpServletResponse response, boolean unseen) implements OnTimeout {
        @Override
        public void onTimeout(AsyncEvent event) throws IOException {
            response.setStatus(503);
            if (unseen) {
                sendHeadUnseen(response);
            }
            event.getAsyncContext().complete();
        }
    }

    private interface OnTimeout extends AsyncListener {
        @Override
        default void onComplete(AsyncEvent event) {}

        @Override
        default void onError(AsyncEvent event) {}

        @Override
        default void onStartAsync(AsyncEvent event) {}
    }
}

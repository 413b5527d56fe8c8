package dev.tallowpay.adapters.servlet;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.service.Errand;
import dev.tallowpay.overload.service.Position;
import dev.tallowpay.overload.service.Route;
import dev.tallowpay.overload.service.Trouble;
import dev.tallowpay.overload.service.UnansweredException;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.ServletContext;
import jakarta.ws.rs.GET;
import jakarta.ws.rs.container.AsyncResponse;
import jakarta.ws.rs.container.Suspended;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.glassfish.jersey.server.ManagedAsync;
import org.glassfish.jersey.server.ManagedAsyncExecutor;
import org.glassfish.jersey.server.ResourceConfig;
import org.glassfish.jersey.server.ServerProperties;
import org.glassfish.jersey.servlet.ServletContainer;
import org.glassfish.jersey.spi.ExecutorServiceProvider;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Jersey runs these methods on a thread of its own. */
@Timeout(120)
class ManagedAsyncTest {
    private final HttpClient http = HttpClient.newHttpClient();
    private final Shop shop = new Shop();

    @ParameterizedTest
    @EnumSource
    void aMethodIsOnItsErrandUntilItHasAnswered(Container container, @TempDir Path folder) throws Exception {
        Container.Running site = container.start(folder, (classes, context) -> install(context));
        AutoCloseable server = site.server();
        try (server) {
            HttpResponse<String> refused = get(site, "/guarded/refused");
            assertThat(refused.statusCode()).isEqualTo(503);
            assertThat(refused.headers().firstValue("Retry-After-Ms")).isPresent();
            assertThat(get(site, "/bare/deadline").body()).isEqualTo("false");

            assertThat(get(site, "/guarded/deadline").body()).isEqualTo("true");

            assertThat(get(site, "/guarded/accepted").body()).isEqualTo("accepted");
            assertThat(shop.deadlineAfterAnswer.get()).isFalse();

            assertThat(get(site, "/guarded/callback").body()).isEqualTo("called back");
            assertThat(get(site, "/bare/deadline").body()).isEqualTo("false");
        }
    }

    @ParameterizedTest
    @EnumSource
    void aMethodStaysOnItsErrandWhenItAnswersAnEarlierRequest(Container container, @TempDir Path folder)
            throws Exception {
        Container.Running site = container.start(folder, (classes, context) -> install(context));
        AutoCloseable server = site.server();
        try (server) {
            var poll = http.sendAsync(request(site, "/guarded/poll"), HttpResponse.BodyHandlers.ofString());
            shop.parked.get();

            assertThat(get(site, "/guarded/tell").body()).isEqualTo("true");
            assertThat(poll.get().body()).isEqualTo("news");
        }
    }

    private void install(ServletContext context) {
        var guard = context.addFilter("guard", new GuardFilter(Position.EDGE.observeOnly()));
        guard.setAsyncSupported(true);
        guard.addMappingForUrlPatterns(EnumSet.of(DispatcherType.REQUEST, DispatcherType.ASYNC), true, "/guarded/*");
        var application = new ResourceConfig()
                .property(ServerProperties.WADL_FEATURE_DISABLE, true)
                .registerInstances(shop, new OneThread());
        var jersey = context.addServlet("jersey", new ServletContainer(application));
        jersey.setAsyncSupported(true);
        jersey.setLoadOnStartup(1);
        jersey.addMapping("/guarded/*", "/bare/*");
    }

    private HttpResponse<String> get(Container.Running site, String path) throws Exception {
        return http.send(request(site, path), HttpResponse.BodyHandlers.ofString());
    }

    private static HttpRequest request(Container.Running site, String path) {
        var request = HttpRequest.newBuilder(URI.create("http://" + Container.HOST + ":" + site.port() + path));
        return request.header("Deadline-Ms", "30000").build();
    }

    @jakarta.ws.rs.Path("/")
    public static final class Shop {
        final CompletableFuture<Boolean> deadlineAfterAnswer = new CompletableFuture<>();
        final CompletableFuture<AsyncResponse> parked = new CompletableFuture<>();

        @GET
        @ManagedAsync
        @jakarta.ws.rs.Path("refused")
        public String refused() throws UnansweredException {
            new Route("stock", Clock.SYSTEM).leave(Errand.current()).failed();
            throw new UnansweredException(Trouble.UNAVAILABLE, "stock gave no answer", null);
        }

        @GET
        @ManagedAsync
        @jakarta.ws.rs.Path("deadline")
        public String deadline() {
            return Boolean.toString(hasDeadline());
        }

        @GET
        @ManagedAsync
        @jakarta.ws.rs.Path("accepted")
        public void accepted(@Suspended AsyncResponse response) {
            response.resume("accepted");
            deadlineAfterAnswer.complete(hasDeadline());
        }

        @GET
        @ManagedAsync
        @jakarta.ws.rs.Path("callback")
        public void callback(@Suspended AsyncResponse response) {
            requireNonNull(Errand.current()).run(() -> response.resume("called back"));
        }

        @GET
        @ManagedAsync
        @jakarta.ws.rs.Path("poll")
        public void poll(@Suspended AsyncResponse response) {
            parked.complete(response);
        }

        @GET
        @ManagedAsync
        @jakarta.ws.rs.Path("tell")
        public String tell() {
            parked.join().resume("news");
            return deadline();
        }

        private static boolean hasDeadline() {
            Errand errand = Errand.current();
            return errand != null && errand.timeLeft().isPresent();
        }
    }

    /** So each request finds whatever the one before it has left on the thread. */
    @ManagedAsyncExecutor
    private static final class OneThread implements ExecutorServiceProvider {
        @Override
        public ExecutorService getExecutorService() {
            return Executors.newSingleThreadExecutor();
        }

        @Override
        public void dispose(ExecutorService executor) {
            executor.shutdown();
        }
    }
}

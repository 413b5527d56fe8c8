package dev.tallowpay.adapters.servlet;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(120)
class ObservingTest {
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @ParameterizedTest
    @EnumSource
    void aMalformedHeaderIsLetIn(Container container, @TempDir Path folder) throws Exception {
        var site = new Site(container, folder);
        try {
            site.put("/page", (request, response) -> response.getWriter().print("served"));
            for (String header : List.of("Attempt", "Deadline-Ms", "Patience-Ms")) {
                var request = HttpRequest.newBuilder(site.uri("/guarded/page"))
                        .header(header, "soon")
                        .build();

                assertThat(http.send(request, BodyHandlers.ofString()).body())
                        .as(header)
                        .isEqualTo("served");
            }
        } finally {
            site.stop();
        }
    }
}

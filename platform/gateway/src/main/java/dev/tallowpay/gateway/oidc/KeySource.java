package dev.tallowpay.gateway.oidc;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.files.Folders;
import dev.tallowpay.files.Sha256;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Fetches one JWK Set, and keeps its last copy on disk for a start while the provider is down. It blocks. */
final class KeySource {
    private static final System.Logger LOG = System.getLogger(KeySource.class.getName());
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_BYTES = 512 * 1024;

    private final HttpClient http;
    private final URI url;
    private final Path folder;
    private final Path copy;
    private final Executor disk;
    private volatile String saved = "";

    KeySource(HttpClient http, URI url, Path folder, Executor disk) {
        this.disk = disk;
        this.http = http;
        this.url = url;
        this.folder = folder;
        this.copy = folder.resolve(Sha256.of(url.toString().getBytes(UTF_8)) + ".json");
    }

    URI url() {
        return url;
    }

    /** The keys of the copy on disk, or none. */
    List<SigningKey> recall() {
        try {
            saved = Files.readString(copy);
            return SigningKey.parseSet(saved);
        } catch (IOException | ParseException absentOrDamaged) {
            LOG.log(Level.DEBUG, "no earlier keys in {0}: {1}", copy, absentOrDamaged);
            return List.of();
        }
    }

    String fetch() throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(url)
                .header("Accept", "application/json, application/jwk-set+json")
                .timeout(TIMEOUT)
                .build();
        CompletableFuture<HttpResponse<String>> answer =
                http.sendAsync(request, BodyHandlers.limiting(BodyHandlers.ofString(UTF_8), MAX_BYTES));
        try {
            // The request's own timeout ends with the headers.
            HttpResponse<String> response = answer.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            if (response.statusCode() != 200) {
                throw new IOException("the status was " + response.statusCode());
            }
            return response.body();
        } catch (ExecutionException e) {
            throw new IOException(e.getCause());
        } catch (TimeoutException e) {
            throw new IOException("no whole answer came in time", e);
        } finally {
            answer.cancel(true);
        }
    }

    /** Does not wait, since a gateway needs no disk to serve. */
    void save(String json) {
        if (!json.equals(saved)) {
            saved = json;
            disk.execute(() -> write(json));
        }
    }

    /** A copy that cannot be replaced must go, since it may hold a withdrawn key. */
    private void write(String json) {
        try {
            Folders.create(folder);
            Folders.replace(copy, json.getBytes(UTF_8));
        } catch (IOException e) {
            saved = "";
            boolean deleted = copy.toFile().delete();
            LOG.log(Level.WARNING, "cannot save keys in {0}{1}: {2}", copy, deleted ? ", which is deleted" : "", e);
        }
    }
}

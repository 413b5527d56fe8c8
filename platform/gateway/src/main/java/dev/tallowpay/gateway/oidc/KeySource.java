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
import java.nio.file.attribute.FileTime;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Fetches one JWK Set, and keeps its last copy on disk for a start while the provider is down. Its methods block, and are for one thread. */
final class KeySource implements AutoCloseable {
    /** The keys on disk, and how long ago a fetch last showed them. */
    record Copy(List<SigningKey> keys, Duration age) {}

    private static final System.Logger LOG = System.getLogger(KeySource.class.getName());
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_BYTES = 512 * 1024;

    private final URI url;
    private final Path folder;
    private final Path copy;
    private final Executor disk;
    private final InstantSource wallClock;
    private volatile String saved = "";
    private @Nullable HttpClient http;

    KeySource(URI url, Path folder, Executor disk, InstantSource wallClock) {
        this.disk = disk;
        this.wallClock = wallClock;
        this.url = url;
        this.folder = folder;
        this.copy = folder.resolve(Sha256.of(url.toString().getBytes(UTF_8)) + ".json");
    }

    URI url() {
        return url;
    }

    Copy recall() {
        try {
            saved = Files.readString(copy);
            Instant fetchedAt = Files.getLastModifiedTime(copy).toInstant();
            return new Copy(
                    SigningKey.parseSet(saved).keys(),
                    Duration.between(fetchedAt, wallClock.instant()).abs());
        } catch (IOException | ParseException absentOrDamaged) {
            LOG.log(Level.DEBUG, "no earlier keys in {0}: {1}", copy, absentOrDamaged);
            return new Copy(List.of(), Duration.ZERO);
        }
    }

    String fetch() throws IOException, InterruptedException {
        if (http == null) {
            // It follows no redirect, so keys come only from the topology's URLs.
            http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        }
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
        FileTime fetchedAt = FileTime.from(wallClock.instant());
        disk.execute(() -> write(json, fetchedAt));
    }

    /** A copy that cannot be replaced must go, since it may hold a withdrawn key. */
    private void write(String json, FileTime fetchedAt) {
        try {
            if (!json.equals(saved)) {
                Folders.create(folder);
                Folders.replace(copy, json.getBytes(UTF_8));
                saved = json;
            }
            Files.setLastModifiedTime(copy, fetchedAt);
        } catch (IOException e) {
            saved = "";
            boolean deleted = copy.toFile().delete();
            LOG.log(Level.WARNING, "cannot save keys in {0}{1}: {2}", copy, deleted ? ", which is deleted" : "", e);
        }
    }

    @Override
    public void close() {
        if (http != null) {
            http.shutdownNow();
        }
    }
}

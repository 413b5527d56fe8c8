package dev.tallowpay.store.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.rpc.Console;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets {@code apply} ask a store node whether it could use an archive, since only the node has its own environment, files, mounts
 * and routes. The answer is the obstacle, or empty.
 */
public final class ArchiveTrial {
    public static final Duration LONGEST = Duration.ofSeconds(20);

    private static final String COMMAND = "try-archive";

    private ArchiveTrial() {}

    public static String[] command(ArchiveLocation location) {
        return Stream.of(COMMAND, location.url(), location.region(), location.endpoint(), location.credentialsFile())
                .map(word -> Objects.requireNonNullElse(word, ""))
                .toArray(String[]::new);
    }

    public static Console beside(Console others) {
        return words -> words.size() == 5 && words.getFirst().equals(COMMAND) ? answer(words) : others.answer(words);
    }

    /** For this process. It only reads, and may take long. */
    public static Optional<String> obstacle(ArchiveLocation location) {
        try (ObjectStore store = location.open()) {
            store.list("clusters", "", Integer.MAX_VALUE);
            return Optional.empty();
        } catch (IOException | IllegalArgumentException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    private static CompletableFuture<byte[]> answer(List<String> words) {
        return CompletableFuture.supplyAsync(
                        () -> obstacle(new ArchiveLocation(
                                        words.get(1), given(words.get(2)), given(words.get(3)), given(words.get(4))))
                                .orElse(""),
                        Thread.ofPlatform().name("archive-trial").daemon()::start)
                .completeOnTimeout("no answer in " + LONGEST.toSeconds() + " s", LONGEST.toSeconds(), TimeUnit.SECONDS)
                .thenApply(obstacle -> obstacle.getBytes(UTF_8));
    }

    private static @Nullable String given(String word) {
        return word.isEmpty() ? null : word;
    }
}

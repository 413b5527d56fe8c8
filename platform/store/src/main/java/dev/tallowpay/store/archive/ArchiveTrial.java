package dev.tallowpay.store.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.rpc.Console;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Lets {@code apply} ask a store node whether it could use an archive, since only the node has its own environment, files, mounts
 * and routes. The answer is the obstacle, or empty.
 */
public final class ArchiveTrial {
    public static final Duration LONGEST = Duration.ofSeconds(20);

    private static final String COMMAND = "try-archive";

    private ArchiveTrial() {}

    public static String[] command(ArchiveLocation location) {
        return Stream.concat(Stream.of(COMMAND), location.words().stream()).toArray(String[]::new);
    }

    public static Console beside(Console others) {
        return words ->
                words.size() == 1 + ArchiveLocation.WORDS && words.getFirst().equals(COMMAND)
                        ? answer(words)
                        : others.answer(words);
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
                        () -> obstacle(ArchiveLocation.ofWords(words.subList(1, words.size())))
                                .orElse(""),
                        Thread.ofPlatform().name("archive-trial").daemon()::start)
                .completeOnTimeout("no answer in " + LONGEST.toSeconds() + " s", LONGEST.toSeconds(), TimeUnit.SECONDS)
                .thenApply(obstacle -> obstacle.getBytes(UTF_8));
    }
}

package dev.tallowpay.policies;

import dev.tallowpay.gateway.admission.ReportStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;

/** A {@link ReportStore} for drills. It outlasts a crash of the process, but is not synced. */
final class ReportFile implements ReportStore {
    private final Path file;
    private final Executor writer = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("report-file").factory());

    ReportFile(Path file) {
        this.file = file;
    }

    @Override
    public void recall(BiConsumer<byte[], Duration> found) {
        try {
            Instant savedAt = Files.getLastModifiedTime(file).toInstant();
            found.accept(Files.readAllBytes(file), Duration.between(savedAt, Instant.now()));
        } catch (NoSuchFileException _) {
            // This is the gateway's first start.
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void save(byte[] report) {
        writer.execute(() -> {
            try {
                Path draft = Files.write(file.resolveSibling(file.getFileName() + ".new"), report);
                Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }
}

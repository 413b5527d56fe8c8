package dev.tallowpay.raft.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.google.protobuf.ByteString;
import dev.tallowpay.raft.wire.Chunk;
import dev.tallowpay.raft.wire.ChunkRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class SnapshotTransferTest {
    private static final long INDEX = 42;
    private static final int CHUNK_BYTES = TransferSizes.USUAL.chunkBytes();
    private static final Map<String, Integer> FILE_BYTES =
            Map.of("empty", 0, "exact", 2 * CHUNK_BYTES, "odd", CHUNK_BYTES + 1, "small", 10);

    @TempDir
    Path folder;

    @Test
    void filesArriveWhole() throws Exception {
        transfer((_, chunk) -> List.of(chunk));
    }

    @Test
    void lostRepeatedAndDamagedChunksOnlyCostTime() throws Exception {
        transfer((number, chunk) -> switch (number) {
            case 0 -> List.of();
            case 2, 4 -> List.of(chunk, chunk);
            case 5 ->
                List.of(chunk.toBuilder()
                        .setData(ByteString.copyFromUtf8("damaged"))
                        .build());
            default -> List.of(chunk);
        });
    }

    /** A check may take longer than either end waits for the other. */
    @Test
    void bothEndsGoOnTalkingWhileFilesAreChecked() throws Exception {
        CountDownLatch lastChunks = new CountDownLatch(2);
        transfer(
                (_, chunk) -> {
                    if (chunk.getEndsSnapshot()) {
                        lastChunks.countDown();
                    }
                    return List.of(chunk);
                },
                _ -> await(lastChunks));
    }

    @Test
    void aFileThatFailsItsCheckIsNotInstalled() throws Exception {
        CompletableFuture<SnapshotFetcher> receiver = new CompletableFuture<>();
        AtomicInteger installs = new AtomicInteger();
        try (SnapshotSource source = new SnapshotSource(
                        folder.resolve("out"),
                        SnapshotTransferTest::writeFiles,
                        _ -> {},
                        chunk -> receiver.join().onChunk(chunk));
                SnapshotFetcher fetcher = new SnapshotFetcher(
                        folder.resolve("in"),
                        folder.resolve("source"),
                        Optional::empty,
                        (_, request) -> source.onRequest(request),
                        file -> {
                            if (file.endsWith("small")) {
                                throw new IOException("damaged");
                            }
                        },
                        (_, _) -> installs.incrementAndGet())) {
            receiver.complete(fetcher);
            fetcher.fetchFrom(1);
            while (fetcher.active()) {
                Thread.sleep(10);
            }
        }
        assertThat(installs).hasValue(0);
        assertThat(folder.resolve("in/small")).doesNotExist();
    }

    @Test
    void requestsThatComeWhileATransferEndsDoNotStopTheNext() throws Exception {
        CountDownLatch attempts = new CountDownLatch(3);
        SnapshotSource.Checkpointer slowToDelete = target -> {
            Files.createDirectory(target);
            for (int file = 0; file < 2_000; file++) {
                Files.createFile(target.resolve("file" + file));
            }
            attempts.countDown();
            // Ends the thread, as a silent peer would after a while.
            Thread.currentThread().interrupt();
            return INDEX;
        };
        try (SnapshotSource source = new SnapshotSource(folder.resolve("out"), slowToDelete, _ -> {}, _ -> {})) {
            do {
                source.onRequest(
                        ChunkRequest.newBuilder().setTransfer(1).setList(true).build());
            } while (!attempts.await(100, TimeUnit.MICROSECONDS));
        }
    }

    private static void await(CountDownLatch latch) throws IOException {
        try {
            latch.await();
        } catch (InterruptedException e) {
            throw new IOException(e);
        }
    }

    private void transfer(BiFunction<Integer, Chunk, List<Chunk>> link) throws Exception {
        transfer(link, _ -> {});
    }

    private void transfer(BiFunction<Integer, Chunk, List<Chunk>> link, FileCheck check) throws Exception {
        AtomicInteger sent = new AtomicInteger();
        AtomicInteger checkpoints = new AtomicInteger();
        CompletableFuture<SnapshotFetcher> receiver = new CompletableFuture<>();
        CompletableFuture<Long> installed = new CompletableFuture<>();
        Path state = folder.resolve("state");
        try (SnapshotSource source = new SnapshotSource(
                        folder.resolve("out"),
                        target -> {
                            checkpoints.incrementAndGet();
                            return writeFiles(target);
                        },
                        file -> assertThatNoException().isThrownBy(() -> check.verify(file)),
                        chunk -> link.apply(sent.getAndIncrement(), chunk).forEach(receiver.join()::onChunk));
                SnapshotFetcher fetcher = new SnapshotFetcher(
                        folder.resolve("in"),
                        folder.resolve("source"),
                        Optional::empty,
                        (_, request) -> source.onRequest(request),
                        check,
                        (fetched, index) -> {
                            move(fetched, state);
                            installed.complete(index);
                        })) {
            receiver.complete(fetcher);
            fetcher.fetchFrom(1);

            assertThat(installed.get()).isEqualTo(INDEX);
            assertThat(source.neededAfter()).isEqualTo(INDEX);
        }
        assertThat(checkpoints).hasValue(1);
        FILE_BYTES.forEach((name, bytes) -> assertThat(state.resolve(name)).hasBinaryContent(content(bytes)));
    }

    private static long writeFiles(Path target) throws IOException {
        Files.createDirectory(target);
        for (Map.Entry<String, Integer> file : FILE_BYTES.entrySet()) {
            Files.write(target.resolve(file.getKey()), content(file.getValue()));
        }
        return INDEX;
    }

    private static byte[] content(int length) {
        byte[] bytes = new byte[length];
        new SplittableRandom(length).nextBytes(bytes);
        return bytes;
    }

    private static void move(Path from, Path to) {
        try {
            Files.move(from, to);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

package dev.tallowpay.store.cut;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.cut.Comparison;
import dev.tallowpay.store.api.cut.Pinned;
import dev.tallowpay.store.api.cut.PinnedFile;
import dev.tallowpay.store.api.cut.Sums;
import dev.tallowpay.store.state.SavedState;
import dev.tallowpay.store.state.StateFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** One shard's part of a cut: a checkpoint, and the questions that it answers. All of them wait for the disk. */
record Pin(Path folder, long index, int shard, int shards, int foundingShards) {
    private static final int CHUNK_BYTES = 1 << 20;

    Pinned describe() throws IOException {
        Pinned.Builder pinned = Pinned.newBuilder().setIndex(index);
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.sorted().toList()) {
                pinned.addFiles(PinnedFile.newBuilder()
                        .setName(String.valueOf(file.getFileName()))
                        .setBytes(Files.size(file))
                        .setModifiedNanos(Files.getLastModifiedTime(file).to(TimeUnit.NANOSECONDS)));
            }
        }
        try (SavedState state = open()) {
            IntStream.range(0, shards).mapToObj(state::recollectionOf).forEach(pinned::addRecollections);
        }
        return pinned.build();
    }

    /** Takes what each shard recollects of this one. */
    Comparison compare(List<ByteString> recollections) throws IOException {
        try (SavedState state = open()) {
            if (Math.max(shards, state.shards()) > recollections.size()) {
                throw new IOException("the cluster has grown to more store groups than this folder's topology has");
            }
            return Comparison.newBuilder()
                    .addAllWitnesses(others().filter(other -> !state.holds(other, recollections.get(other)))
                            .boxed()
                            .toList())
                    .build();
        }
    }

    /** Gives up if its thread is interrupted. */
    Sums sum(List<ByteString> recollections) throws IOException {
        Map<String, Tally> balances = new HashMap<>();
        Tally inTransit = new Tally();
        try (SavedState state = open()) {
            state.balances(recollections, (owner, balance) -> {
                if (Thread.currentThread().isInterrupted()) {
                    throw new CancellationException("nobody waits for the sums");
                }
                balances.computeIfAbsent(owner.substring(0, Math.max(0, owner.indexOf(':'))), _ -> new Tally())
                        .add(state.whole(owner, balance));
            });
            others().forEach(other -> state.creditsInTransit(other, recollections.get(other), inTransit::add));
        }
        Sums.Builder sums = Sums.newBuilder().setFinished(true).setInTransit(inTransit.toSum());
        balances.forEach((kind, tally) -> sums.putBalances(kind, tally.toSum()));
        return sums.build();
    }

    /** The next bytes of a file, followed by their CRC-32C. */
    byte[] read(String name, long offset) throws IOException {
        if (name.contains("/")) {
            throw new IOException(name + " is no file of a checkpoint");
        }
        try (RandomAccessFile file = new RandomAccessFile(folder.resolve(name).toFile(), "r")) {
            int length = Math.clamp(file.length() - offset, 0, CHUNK_BYTES);
            byte[] chunk = new byte[length + Integer.BYTES];
            file.seek(offset);
            file.readFully(chunk, 0, length);
            CRC32C checksum = new CRC32C();
            checksum.update(chunk, 0, length);
            return ByteBuffer.wrap(chunk)
                    .putInt(length, (int) checksum.getValue())
                    .array();
        }
    }

    private SavedState open() throws IOException {
        StateFiles.verifyPosition(folder, index);
        return SavedState.open(folder, shard, foundingShards);
    }

    private IntStream others() {
        return IntStream.range(0, shards).filter(other -> other != shard);
    }
}

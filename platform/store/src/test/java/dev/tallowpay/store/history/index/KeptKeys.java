package dev.tallowpay.store.history.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.history.records.HistoryManifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A keeper whose chores the test does itself, beside a list of the keys that it must have. */
final class KeptKeys implements AutoCloseable {
    final SplittableRandom random = new SplittableRandom(1);
    IndexKeeper keeper;

    private final Path folder;
    private final Map<Integer, List<long[]>> sealed = new TreeMap<>();
    private int block;

    KeptKeys(Path folder, long filterBytes) throws IOException {
        this.folder = folder;
        keeper = new IndexKeeper(folder, HistoryManifest.getDefaultInstance(), filterBytes);
    }

    /** Its filters are then still to be loaded. */
    void restart(long filterBytes) throws IOException {
        HistoryManifest stored = keeper.current().toManifest().build();
        keeper.close();
        keeper = new IndexKeeper(folder, stored, filterBytes);
    }

    void seal(Slots slots, int keysEach) throws IOException {
        NewItems items = new NewItems();
        block++;
        slots.stream().forEach(slot -> {
            long[] keys = random.longs(keysEach).toArray();
            sealed.computeIfAbsent(slot, _ -> new ArrayList<>()).add(keys);
            Arrays.stream(keys).forEach(key -> items.add(IndexKind.KEYS, slot, key, block, 0));
        });
        try (RunOutput run = keeper.beginRun()) {
            items.writeTo(run);
            keeper.add(run);
        }
    }

    void drop(Slots slots) {
        keeper.drop(slots);
        slots.stream().forEach(sealed::remove);
    }

    /** Returns the bytes that it has worked through. */
    long complete(@Nullable Chore chore) throws IOException {
        AtomicLong bytes = new AtomicLong();
        if (chore != null) {
            chore.work(bytes::addAndGet);
            chore.finish();
            chore.end();
            keeper.published();
        }
        return bytes.get();
    }

    void renewFilters() throws IOException {
        for (Chore due = keeper.beginRenewal(false, true); due != null; due = keeper.beginRenewal(false, true)) {
            complete(due);
        }
    }

    /** The runs have each key of these slots once and no other, and the filters pass them all. */
    void check(Slots slots) throws IOException {
        Indexes indexes = keeper.current();
        for (int slot : slots.stream().toArray()) {
            long[] keys = sealed.getOrDefault(slot, List.of()).stream()
                    .flatMapToLong(Arrays::stream)
                    .sorted()
                    .toArray();
            LongStream.Builder found = LongStream.builder();
            for (ItemCursor items = indexes.scan(IndexKind.KEYS, slot, 0); items.next(); ) {
                found.add(items.key());
            }
            assertThat(Arrays.mismatch(found.build().sorted().toArray(), keys)).isEqualTo(-1);
            assertThat(passed(slot, keys)).isEqualTo(keys.length);
        }
    }

    double shareOfNewKeysPassed(Slots slots) {
        return slots.stream()
                .mapToDouble(slot -> passed(slot, random.longs(1_000).toArray()) / 1e3)
                .average()
                .orElseThrow();
    }

    @Override
    public void close() {
        keeper.close();
    }

    private int passed(int slot, long[] hashes) {
        int[] slots = new int[hashes.length];
        Arrays.fill(slots, slot);
        BitSet passed = new BitSet();
        keeper.current().markPossibleKeys(slots, hashes, passed);
        return passed.cardinality();
    }
}

package dev.tallowpay.store.history.index;

import dev.tallowpay.store.history.files.BadFileException;
import dev.tallowpay.store.history.files.DraftFile;
import dev.tallowpay.store.history.files.FinishedFile;
import dev.tallowpay.store.history.records.FilterRecord;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Fills the successors of some filters from the runs and from what was saved, puts them in force, and may save a filter. */
public final class FilterRenewal implements Chore {
    private static final int STEP_BYTES = 128 << 10;
    private static final int STEP_PAGES = 32;
    private static final int BATCH_KEYS = 1_000;

    /**
     * @param shape of its successor, or null if it is only to be saved
     * @param source has the keys of the earlier runs, in that shape
     * @param saves only a renewal of one filter may
     */
    record Step(
            RangeFilter filter,
            RangeFilter.@Nullable Shape shape,
            @Nullable FilterRecord source,
            boolean saves) {}

    private final Path folder;
    private final List<Step> steps;
    private final List<Run> runs;
    private final long serial;
    private final long unsavedKeys;
    private final boolean isLoad;
    private volatile @Nullable FilterRecord written;
    private boolean ended;

    /** @param runs have all keys so far, and this is their highest serial */
    FilterRenewal(Path folder, List<Step> steps, List<Run> runs, long serial) {
        this.folder = folder;
        this.steps = steps;
        this.serial = serial;
        int first = steps.getFirst().filter.firstSlot;
        int end = steps.getLast().filter.firstSlot + RangeFilter.SLOTS;
        this.runs = runs.stream().filter(run -> run.hasAny(first, end)).toList();
        this.runs.forEach(run -> run.file().hold());
        unsavedKeys = steps.stream().mapToLong(step -> step.filter.unsavedKeys).sum();
        isLoad = steps.getFirst().filter.inForce().equals(RangeFilter.ABSENT);
        for (Step step : steps) {
            if (step.shape != null) {
                step.filter.beginNext(step.shape);
            }
        }
    }

    /** Until it is done, every key of some slots needs a search. */
    public boolean isLoad() {
        return isLoad;
    }

    /** About how many it is for. */
    public long keys() {
        return steps.stream().mapToLong(step -> step.filter.keys()).sum();
    }

    /** A bad file keeps only its own filter from being renewed. */
    @Override
    public void work(Progress progress) throws IOException {
        IOException failure = null;
        GroupReader reader = new GroupReader(STEP_PAGES);
        for (Step step : steps) {
            try {
                if (step.shape != null) {
                    fill(step, reader, progress);
                }
                if (step.saves && step.filter.bytes() > 0) {
                    written = save(step.filter, progress);
                }
            } catch (InterruptedIOException abandoned) {
                throw abandoned;
            } catch (IOException e) {
                failure = e;
            }
        }
        if (failure != null) {
            throw failure;
        }
    }

    @Override
    public void finish() throws IOException {
        RangeFilter filter = steps.getFirst().filter;
        FilterRecord saved = written;
        if (saved != null) {
            // An earlier filter may have had the same bytes, and so the same name.
            if (Files.notExists(folder.resolve(saved.getName()))) {
                throw new IOException("the new filter was deleted with an old one");
            }
            filter.saved = saved;
            filter.unsavedKeys -= unsavedKeys;
        } else if (!isLoad) {
            filter.saved = null;
            filter.unsavedKeys = filter.keys();
        }
    }

    @Override
    public void end() {
        if (!ended) {
            ended = true;
            steps.forEach(step -> step.filter.abandonNext());
            runs.forEach(run -> run.file().release());
        }
    }

    boolean hasEnded() {
        return ended;
    }

    private void fill(Step step, GroupReader reader, Progress progress) throws IOException {
        boolean loaded = step.source != null && load(step.filter, step.source, progress);
        FilterRecord source = loaded ? step.source : null;
        ItemBatch keys = new ItemBatch();
        for (Run run : runs) {
            for (int slot = step.filter.firstSlot; slot < step.filter.firstSlot + RangeFilter.SLOTS; slot++) {
                if (!run.has(slot) || (source != null && run.serial() <= source.getSerial())) {
                    continue;
                }
                int partition = IndexKind.KEYS.partition(slot);
                keys.begin(partition);
                for (reader.open(run.file(), partition, partition);
                        reader.next() && reader.group.partition <= partition; ) {
                    if (reader.group.partition == partition) {
                        keys.add(reader.group, 0, reader.group.count);
                    }
                    if (keys.count >= BATCH_KEYS) {
                        handOver(keys, step.filter, loaded, progress);
                    }
                }
                handOver(keys, step.filter, loaded, progress);
            }
        }
        step.filter.putNextInForce(source == null ? 0 : source.getKeys());
    }

    private static void handOver(ItemBatch keys, RangeFilter filter, boolean perhapsAgain, Progress progress)
            throws IOException {
        filter.addToNext(keys, perhapsAgain);
        progress.made((long) keys.count * Long.BYTES);
        keys.count = 0;
    }

    /** False if the file is bad, which the scrub will report. Its bits only let more keys pass, and the runs have all that it had. */
    private boolean load(RangeFilter filter, FilterRecord source, Progress progress) throws IOException {
        byte[] step = new byte[(int) Math.min(STEP_BYTES, source.getBytes())];
        CRC32C checksum = new CRC32C();
        try (FinishedFile file = FinishedFile.open(folder.resolve(source.getName()))) {
            for (long at = 0; at < source.getBytes(); at += step.length) {
                int count = (int) Math.min(step.length, source.getBytes() - at);
                file.read(at, step, 0, count);
                checksum.update(step, 0, count);
                filter.addToNext(at, step, count);
                progress.made(count);
            }
        } catch (BadFileException _) {
            return false;
        }
        return (int) checksum.getValue() == source.getChecksum();
    }

    private FilterRecord save(RangeFilter filter, Progress progress) throws IOException {
        Bloom bloom = filter.inForce();
        long keys = filter.keys();
        CRC32C checksum = new CRC32C();
        try (DraftFile file = new DraftFile(folder)) {
            bloom.writeTo((step, count) -> {
                checksum.update(step, 0, count);
                file.write(step, 0, count);
                progress.made(count);
            });
            return FilterRecord.newBuilder()
                    .setName(DraftFile.nameOf(file.finish(Indexes.FILTER_SUFFIX), Indexes.FILTER_SUFFIX))
                    .setFirstSlot(filter.firstSlot)
                    .setBytes(bloom.bytes())
                    .setWords(bloom.words())
                    .setKeys(keys)
                    .setSerial(serial)
                    .setChecksum((int) checksum.getValue())
                    .build();
        }
    }
}

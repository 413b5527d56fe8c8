package dev.tallowpay.store.history.index;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.history.files.DraftFile;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Writes the file of a run, from items in their order. For one thread. Closing it before it is finished deletes it. */
public final class RunOutput implements AutoCloseable {
    private final DraftFile out;
    private final @Nullable RunFilter filter;
    private final Consumer<ItemBatch> keySink;
    private final PageWriter page;
    private final ByteString.Output fences = ByteString.newOutput();
    private final DataOutputStream fence = new DataOutputStream(fences);
    private boolean pageBegun;
    private int pages;
    private long keys;

    /**
     * @param filter makes it a run of the formats up to 8
     * @param keySink is shown the items of {@link IndexKind#KEYS}
     */
    RunOutput(Path folder, @Nullable RunFilter filter, Consumer<ItemBatch> keySink) throws IOException {
        out = new DraftFile(folder);
        this.filter = filter;
        this.keySink = keySink;
        page = filter == null ? new PackedPageWriter() : new VarintPageWriter();
    }

    void expectKeys(long about) {
        if (filter != null) {
            filter.expectKeys(about);
        }
    }

    void add(ItemBatch items) throws IOException {
        for (int next = 0; next < items.count; ) {
            if (!pageBegun) {
                fence.writeShort(items.partition);
                fence.writeLong(items.keys[next]);
                fence.writeLong(items.ranks[next]);
                pageBegun = true;
            }
            next = page.add(items, next);
            if (next < items.count) {
                endPage();
            }
        }
        if (items.count > 0 && IndexKind.of(items.partition) == IndexKind.KEYS) {
            keys += items.count;
            keySink.accept(items);
            if (filter != null) {
                filter.add(items);
            }
        }
    }

    long keys() {
        return keys;
    }

    boolean isEmpty() {
        return pages == 0 && !pageBegun;
    }

    /** Returns its name. */
    String finish() throws IOException {
        if (pageBegun) {
            endPage();
        }
        CRC32C checksum = new CRC32C();
        Bloom.Sink tail = (step, count) -> {
            checksum.update(step, 0, count);
            out.write(step, 0, count);
        };
        tail.write(fences.toByteString().toByteArray(), fences.size());
        long filterBytes = filter == null ? 0 : filter.writeTo(tail);
        out.write(new RunFooter(pages, keys, filterBytes, (int) checksum.getValue()).toBytes());
        return DraftFile.nameOf(out.finish(Indexes.SUFFIX), Indexes.SUFFIX);
    }

    @Override
    public void close() throws IOException {
        try (out) {
            if (filter != null) {
                filter.close();
            }
        }
    }

    private void endPage() throws IOException {
        byte[] bytes = page.finish();
        ByteBuffer.wrap(bytes).putInt(IndexPage.END, IndexPage.checksum(bytes, 0, pages++));
        out.write(bytes, 0, IndexPage.BYTES);
        page.clear();
        pageBegun = false;
    }
}

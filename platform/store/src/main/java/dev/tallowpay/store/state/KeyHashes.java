package dev.tallowpay.store.state;

import dev.tallowpay.store.state.records.ShardRecord;
import java.nio.ByteBuffer;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/**
 * The hash of every once-key, in pages that are flushed together with the keys. A start fills the
 * {@link ShardKeyFilter} from them, which is far quicker than reading the keys. Data that release 0.2.0 has written to
 * lacks some hashes; then the pages are begun afresh, and a {@link KeyLoader} supplies those of the stored keys.
 */
final class KeyHashes {
    static final int PER_PAGE = 1024;

    private final Table table;
    private final ByteBuffer page = ByteBuffer.allocate(PER_PAGE * Integer.BYTES);

    /** An empty array marks the end. */
    private final BlockingQueue<int[]> supplied = new ArrayBlockingQueue<>(16);

    private long count;
    private boolean whole;
    private final boolean coversHeads;

    KeyHashes(Table table, ShardRecord stored) {
        this.table = table;
        whole = stored.getKeyHashesWholeAtIndex() == stored.getAppliedIndex();
        coversHeads = whole && stored.getHeadsHashed();
        count = whole ? stored.getKeyHashes() : 0;
    }

    static int[] parse(byte[] page) {
        int[] hashes = new int[page.length / Integer.BYTES];
        ByteBuffer.wrap(page).asIntBuffer().get(hashes);
        return hashes;
    }

    /** Whether no stored key's hash is missing. */
    boolean isWhole() {
        return whole;
    }

    /** Whether every stored head's hash is here too. */
    boolean coversHeads() {
        return coversHeads;
    }

    long count() {
        return count;
    }

    void add(int hash) {
        page.putInt(hash);
        count++;
        if (!page.hasRemaining()) {
            writePage();
        }
    }

    /** For the loader's thread. Blocks until the applying thread has room. */
    void supply(int[] hashes) throws InterruptedException {
        if (hashes.length > 0) {
            supplied.put(hashes);
        }
    }

    /** For the loader's thread, once it has supplied every stored key's hash. */
    void endSupply() throws InterruptedException {
        supplied.put(new int[0]);
    }

    void takeSupplied() {
        for (int left = whole ? 0 : supplied.size(); left > 0; left--) {
            int[] hashes = supplied.remove();
            for (int hash : hashes) {
                add(hash);
            }
            whole = hashes.length == 0;
        }
    }

    void save(ShardRecord.Builder record) {
        if (page.position() > 0) {
            writePage();
        }
        record.setHeadsHashed(coversHeads)
                .setKeyHashes(count)
                .setKeyHashesWholeAtIndex(whole ? record.getAppliedIndex() : 0);
    }

    private void writePage() {
        byte[] hashes = new byte[page.flip().remaining()];
        page.get(hashes).clear();
        table.put(StorageKeys.chunk(StorageKeys.KEY_HASHES, count), hashes);
    }
}

package dev.tallowpay.store.state;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Reads a {@link Run} from end to end. */
final class RunCursor {
    private static final int BLOCKS_AT_ONCE = 32;
    private static final long ENDED = Long.MAX_VALUE;

    private final Run run;
    private final ByteBuffer blocks = ByteBuffer.allocate(BLOCKS_AT_ONCE * IndexBlock.BYTES);
    private int nextBlock;
    private int entryAt;
    private int leftInBlock;
    private long hash;

    private RunCursor(Run run) throws IOException {
        this.run = run;
        advance();
    }

    /** @param runs oldest first */
    static void merge(List<Run> runs, boolean newestOnly, EntrySink sink) throws IOException {
        RunCursor[] cursors = new RunCursor[runs.size()];
        for (int i = 0; i < cursors.length; i++) {
            cursors[i] = new RunCursor(runs.get(i));
        }
        for (long last = -1; cursors.length > 0; ) {
            RunCursor least = cursors[0];
            for (int i = 1; i < cursors.length; i++) {
                least = cursors[i].hash <= least.hash ? cursors[i] : least;
            }
            if (least.hash == ENDED) {
                return;
            }
            if (!newestOnly || least.hash != last) {
                sink.add(least.hash, IndexBlock.position(least.blocks, least.entryAt));
            }
            last = least.hash;
            least.advance();
        }
    }

    private void advance() throws IOException {
        if (--leftInBlock > 0) {
            entryAt += IndexBlock.ENTRY_BYTES;
        } else if (nextBlock == run.blocks()) {
            hash = ENDED;
            return;
        } else {
            entryAt = nextBlock % BLOCKS_AT_ONCE * IndexBlock.BYTES;
            if (entryAt == 0) {
                run.file().read(blocks.clear(), (long) nextBlock * IndexBlock.BYTES);
            }
            leftInBlock = IndexBlock.checkedCount(
                    blocks, entryAt, nextBlock++, run.file().path());
        }
        hash = IndexBlock.hash(blocks, entryAt);
    }
}

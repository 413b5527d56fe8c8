package dev.tallowpay.store.settlement;

import dev.tallowpay.store.api.Mark;
import dev.tallowpay.store.table.StorageKeys;
import dev.tallowpay.store.table.Table;
import java.nio.ByteBuffer;

/**
 * The sends of one stream that a shard has made, or received: how far each epoch went. An epoch belongs to one term of
 * one history, so its sends have no gap and no rival.
 */
public final class StreamEpochs {
    private final Table table;
    private final byte[] prefix;
    private long epoch;
    private long sequence;

    public StreamEpochs(Table table, byte[] prefix, Mark last) {
        this.table = table;
        this.prefix = prefix;
        this.epoch = last.getEpoch();
        this.sequence = last.getSequence();
    }

    public long epoch() {
        return epoch;
    }

    public long sequence() {
        return sequence;
    }

    public Mark last() {
        return Mark.newBuilder().setEpoch(epoch).setSequence(sequence).build();
    }

    public boolean has(Mark mark) {
        return has(mark.getEpoch(), mark.getSequence());
    }

    public boolean has(long ofEpoch, long number) {
        return ofEpoch == epoch
                ? Long.compareUnsigned(number, sequence) <= 0
                : Long.compareUnsigned(number, endOf(ofEpoch)) <= 0;
    }

    public void add(long ofEpoch, long number) {
        if (ofEpoch != epoch) {
            setEnd(epoch, sequence);
        }
        epoch = ofEpoch;
        sequence = number;
    }

    /** Counts a send, and those before it in its epoch, as had. */
    public void writeOff(Mark mark) {
        if (has(mark)) {
            return;
        }
        if (mark.getEpoch() == epoch) {
            sequence = mark.getSequence();
        } else {
            setEnd(mark.getEpoch(), mark.getSequence());
        }
    }

    private long endOf(long ofEpoch) {
        byte[] stored = table.get(StorageKeys.chunk(prefix, ofEpoch));
        return stored == null ? 0 : ByteBuffer.wrap(stored).getLong();
    }

    private void setEnd(long ofEpoch, long number) {
        table.put(
                StorageKeys.chunk(prefix, ofEpoch),
                ByteBuffer.allocate(Long.BYTES).putLong(number).array());
    }
}

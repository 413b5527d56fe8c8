package dev.tallowpay.store.moves;

import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.GroupStanding;
import dev.tallowpay.store.requests.Step;
import dev.tallowpay.store.table.StorageKeys;
import java.time.Duration;

/**
 * Counts each slot's writes and credits over the last one to two minutes, for the control group to divide the slots by. It
 * begins again with any move, since a slot that has just arrived would look idle. Nothing here is stored.
 */
public final class SlotLoad {
    private static final long PERIOD_MILLIS = Duration.ofMinutes(1).toMillis();

    private final Holdings holdings;
    private final Step step;
    private int[] earlier = new int[Placement.SLOTS];
    private int[] latest = new int[Placement.SLOTS];

    /** Slots that are yet to be counted. One at a time, each would wait for its miss of the processor's cache. */
    private final short[] uncounted = new short[2_048];

    private int uncountedSize;
    private long earlierFromMillis;
    private long latestFromMillis;
    private long changesSeen = -1;

    public SlotLoad(Holdings holdings, Step step) {
        this.holdings = holdings;
        this.step = step;
    }

    public void beginEntry() {
        long now = step.logTimeMs();
        boolean moved = holdings.changes() != changesSeen;
        if (moved || now - latestFromMillis >= PERIOD_MILLIS) {
            countAll();
            earlier = moved ? new int[Placement.SLOTS] : latest;
            earlierFromMillis = moved ? now : latestFromMillis;
            latest = new int[Placement.SLOTS];
            latestFromMillis = now;
            changesSeen = holdings.changes();
        }
    }

    public void count(byte[] owner) {
        uncounted[uncountedSize++] = (short) StorageKeys.slot(owner);
        if (uncountedSize == uncounted.length) {
            countAll();
        }
    }

    private void countAll() {
        for (int i = 0; i < uncountedSize; i++) {
            latest[uncounted[i]]++;
        }
        uncountedSize = 0;
    }

    public GroupStanding.Builder addTo(GroupStanding.Builder standing) {
        countAll();
        holdings.held().stream().forEach(slot -> standing.addLoad(earlier[slot] + latest[slot]));
        long millis = holdings.changes() == changesSeen ? step.logTimeMs() - earlierFromMillis : 0;
        return standing.setLoadMillis(Math.clamp(millis, 0, Integer.MAX_VALUE));
    }
}

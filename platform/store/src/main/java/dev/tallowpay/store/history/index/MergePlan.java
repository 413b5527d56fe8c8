package dev.tallowpay.store.history.index;

import dev.tallowpay.store.api.Placement;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which runs to merge next, and how fast. A merge takes only a range of slots from its runs, and the next takes the range
 * that then has the most. So under load merging never stops, and its pace settles at that of the seals. See journal/rolling-merges.md.
 *
 * @param merge null if none is due
 * @param bytesPerSecond also for a merge that is under way
 */
record MergePlan(@Nullable RunMerge merge, long bytesPerSecond) {
    /** So many runs of a slot that are about as dense are merged in any case. At capacity it takes about 32 to keep pace. */
    private static final int FAN_IN = 24;

    /** While seals are rare, or filters pass many new keys, fewer runs are worth more than fewer writes. */
    private static final int NARROW_FAN_IN = 8;

    /** A search may read every run of its slot. So these are merged once searches have spent on them what that costs. */
    private static final int SEARCHED_FAN_IN = 4;

    /** Merging a page takes as long as so many reads. */
    private static final int READS_PER_MERGED_PAGE = 12;

    /** Runs are about as dense if they differ by less than this factor. */
    private static final int SPREAD = 4;

    private static final long LEAST_BYTES_PER_SECOND = 2 << 20;

    /** The pace doubles for every so many runs beyond {@link #FAN_IN}. */
    private static final double RUNS_PER_DOUBLING = 8;

    /** Runs that are searched often or have dead items count as so many, for their pace and their turn. */
    private static final int URGENT_RUNS = 48;

    /** A merge reads a sixty-fourth of all runs, within these bounds, but at least one slot. */
    private static final int PIECES = 64;

    private static final long LEAST_PIECE_BYTES = 8 << 20;
    private static final long MOST_PIECE_BYTES = 32 << 20;

    /** Each takes up to 130 KiB of the heap. */
    private static final int MOST_INPUTS = 64;

    static final MergePlan NONE = new MergePlan(null, LEAST_BYTES_PER_SECOND);

    /** The runs of one slot that are to be merged, with those of its neighbours that are like them. */
    private record Due(int slot, Predicate<Run> takes, int urgency) {}

    /**
     * @param runs the least dense first
     * @param stale those that are to be written again even alone
     */
    static MergePlan of(List<Run> runs, boolean narrow, Predicate<Run> stale) {
        Due due = runs.stream()
                .filter(stale)
                .findFirst()
                .map(run -> new Due(run.starts().findFirst().orElse(0), run::equals, URGENT_RUNS))
                .orElse(null);
        // No slot has more runs than one at which some run begins.
        for (int slot : runs.stream().flatMapToInt(Run::starts).distinct().toArray()) {
            List<Run> ofSlot = runs.stream().filter(run -> run.has(slot)).toList();
            for (int first = 0, end = 0; first < ofSlot.size(); first++) {
                double least = ofSlot.get(first).density();
                while (end < ofSlot.size() && ofSlot.get(end).density() < SPREAD * least) {
                    end++;
                }
                int urgency = urgencyOf(ofSlot.subList(first, end), narrow);
                if (urgency > (due == null ? 0 : due.urgency)) {
                    due = new Due(slot, run -> run.density() >= least && run.density() < SPREAD * least, urgency);
                }
            }
        }
        return due == null ? NONE : new MergePlan(piece(runs, due), paceFor(due.urgency));
    }

    /** 0 if they are not due. */
    private static int urgencyOf(List<Run> alike, boolean narrow) {
        if (alike.size() >= SEARCHED_FAN_IN && searchesWouldRepay(alike)) {
            return Math.max(URGENT_RUNS, alike.size());
        }
        return alike.size() >= (narrow ? NARROW_FAN_IN : FAN_IN) ? alike.size() : 0;
    }

    private static boolean searchesWouldRepay(List<Run> merged) {
        long gain = 0;
        for (Run run : merged) {
            gain += run.file().reads().sum()
                    - (long) READS_PER_MERGED_PAGE * run.file().footer().pages();
        }
        return gain > 0;
    }

    private static long paceFor(int urgency) {
        return (long) (LEAST_BYTES_PER_SECOND * Math.pow(2, Math.max(0, urgency - FAN_IN) / RUNS_PER_DOUBLING));
    }

    /** Ranges are halves of halves of all slots, so that those of later merges fit them. */
    private static RunMerge piece(List<Run> runs, Due due) {
        long all =
                runs.stream().mapToLong(run -> run.file().footer().fileBytes()).sum();
        long mostBytes = Math.clamp(all / PIECES, LEAST_PIECE_BYTES, MOST_PIECE_BYTES);
        for (int width = Placement.SLOTS; ; width /= 2) {
            int first = due.slot / width * width;
            int end = first + width;
            List<Run> inputs = runs.stream()
                    .filter(run -> due.takes.test(run) && run.hasAny(first, end))
                    .sorted(Comparator.comparing((Run run) -> !run.has(due.slot))
                            .thenComparingLong(Run::serial))
                    .limit(MOST_INPUTS)
                    .sorted(Comparator.comparingLong(Run::serial))
                    .toList();
            RunMerge merge = new RunMerge(inputs, first, end);
            if (width == 1 || merge.bytes() <= mostBytes) {
                return merge;
            }
        }
    }
}

package dev.tallowpay.policies.record;

import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.WorkObserver.Upkeep;
import dev.tallowpay.rpc.WorkObserver.Work;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What the nodes of a run recorded, summed by tier. Every array has one element for each 10 ms of the span
 * that was read. Late starts are counted wherever they lie, also outside that span.
 */
public final class WorkLog {
    public static final long BUCKET_NANOS = 10_000_000;

    private static final int LATE_STARTS_KEPT = 1_000_000;

    private final long start;
    private final int buckets;
    private final long[][][] counts = new long[Tier.values().length][Series.COUNT][];
    private final long[] totals = new long[Series.COUNT];
    private final Map<String, Long> handledByNode = new HashMap<>();
    private final List<LateStart> samples = new ArrayList<>();

    private WorkLog(long start, int buckets) {
        this.start = start;
        this.buckets = buckets;
    }

    /** The records in a folder: one for each process that a node has had. */
    public static List<Path> filesIn(Path dir) throws IOException {
        try (Stream<Path> files = Files.list(dir)) {
            return files.filter(file -> file.toString().endsWith(WorkFile.SUFFIX))
                    .sorted()
                    .toList();
        }
    }

    /** The name of the node that made a record. */
    public static String nodeOf(Path file) {
        return WorkFile.nodeOf(file);
    }

    /**
     * Reads the given records.
     *
     * @param start where bucket 0 begins on the harness clock; a multiple of 10 ms keeps the buckets exact
     */
    public static WorkLog read(List<Path> files, long start, int buckets) throws IOException {
        WorkLog log = new WorkLog(start, buckets);
        for (Path file : files) {
            log.add(file);
        }
        log.samples.sort(Comparator.comparingLong(LateStart::at));
        return log;
    }

    private void add(Path file) throws IOException {
        String node = WorkFile.nodeOf(file);
        Tier tier = Tier.valueOf(node.substring(0, node.indexOf('-')).toUpperCase(Locale.ROOT));
        Incarnation incarnation = new Incarnation(counts[tier.ordinal()]);
        WorkFile.read(file, incarnation, late -> {
            if (samples.size() < LATE_STARTS_KEPT) {
                samples.add(late);
            }
        });
        handledByNode.merge(node, incarnation.handled, Long::sum);
    }

    /** Adds one process's counts to those of its tier. */
    private final class Incarnation implements WorkFile.Counts {
        private final long[][] ofTier;
        private long handled;
        private long limitSince;
        private int limit;

        Incarnation(long[][] ofTier) {
            this.ofTier = ofTier;
        }

        @Override
        public void add(int series, long bucketStart, int count) {
            long bucket = Math.floorDiv(bucketStart - start + BUCKET_NANOS / 2, BUCKET_NANOS);
            if (series == Series.LIMIT) {
                // A limit holds until the next note of it, also through a freeze.
                for (long held = Math.max(0, limitSince); held < Math.min(bucket, buckets); held++) {
                    put(series, held, limit);
                }
                limitSince = bucket;
                limit = count;
                return;
            }
            totals[series] += count;
            if (bucket >= 0 && bucket < buckets) {
                put(series, bucket, count);
                handled += Series.isLiveHandler(series) ? count : 0;
            }
        }

        private void put(int series, long bucket, int count) {
            if (ofTier[series] == null) {
                ofTier[series] = new long[buckets];
            }
            ofTier[series][(int) bucket] += count;
        }
    }

    /** Calls of one flow that any node sent to an inner tier, counted as they were written. */
    public long[] callsTo(Tier tier, Flow flow) {
        Work work = switch (tier) {
            case GATEWAY -> throw new IllegalArgumentException("the history counts attempts at the gateway");
            case PRICING -> Work.CALL_PRICING;
            case LEDGER -> Work.CALL_LEDGER;
            case STORE -> Work.CALL_STORE;
        };
        return sum(Series.of(work, flow), Tier.values());
    }

    /** Calls that stand for a caller's attempt: the ones that count towards amplification. */
    public long[] liveCallsTo(Tier tier) {
        long[] sum = new long[buckets];
        Arrays.stream(Flow.values()).filter(Flow::live).forEach(flow -> addTo(sum, callsTo(tier, flow)));
        return sum;
    }

    /** How many such frames all nodes sent within the span. */
    public long sent(Upkeep frame) {
        return Arrays.stream(sum(Series.of(frame), Tier.values())).sum();
    }

    /** The tier's concurrency limits for payments, summed over its nodes and routes: a level, not a count. */
    public long[] limits(Tier tier) {
        return sum(Series.LIMIT, tier);
    }

    /** Starts that carried a true deadline. If there are none, the check did not run. */
    public long judgedTotal() {
        return totals[Series.JUDGED];
    }

    /** The promise is broken unless this is 0. */
    public long lateTotal() {
        return totals[Series.LATE];
    }

    /** Late starts that were checked in time, in the same turn of a thread that then stood still. */
    public long lateInPauseTotal() {
        return totals[Series.LATE_IN_PAUSE];
    }

    /** The pauses that those starts fell into. */
    public long pausesTotal() {
        return totals[Series.PAUSES];
    }

    /** Late starts by time: a few of those in pauses, and all the others up to a bound. */
    public List<LateStart> samples() {
        return List.copyOf(samples);
    }

    /** Live calls that each node's handler started, by node name. */
    public Map<String, Long> handledByNode() {
        return Map.copyOf(handledByNode);
    }

    private long[] sum(int series, Tier... tiers) {
        long[] sum = new long[buckets];
        for (Tier tier : tiers) {
            long[] part = counts[tier.ordinal()][series];
            if (part != null) {
                addTo(sum, part);
            }
        }
        return sum;
    }

    private static void addTo(long[] sum, long[] part) {
        Arrays.setAll(sum, i -> sum[i] + part[i]);
    }
}

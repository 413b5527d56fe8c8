package dev.tallowpay.rpc;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;

/**
 * One reading of Linux's running totals.
 *
 * @param wantedNanos for how long the calling thread has run, or waited for a CPU
 * @param idleNanos for how long the average CPU that it may use has been idle
 */
public record CpuTimes(long atNanos, long wantedNanos, long idleNanos) {
    private static final long NANOS_PER_TICK = 10_000_000;
    private static final String ALLOWED = "Cpus_allowed_list:";

    /** Takes about 0.1 ms. */
    public static CpuTimes read(long now) throws IOException {
        String[] thread = lines("/proc/thread-self/schedstat").getFirst().split(" ", -1);
        return new CpuTimes(
                now,
                Long.parseLong(thread[0]) + Long.parseLong(thread[1]),
                idleNanos(lines("/proc/stat"), allowedCpus(lines("/proc/thread-self/status"))));
    }

    /** From a line with ranges such as {@code 0-3,8}. */
    static BitSet allowedCpus(List<String> status) {
        BitSet cpus = new BitSet();
        for (String line : status) {
            if (line.startsWith(ALLOWED)) {
                for (String range : line.substring(ALLOWED.length()).strip().split(",", -1)) {
                    String[] ends = range.split("-", -1);
                    cpus.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
                }
            }
        }
        return cpus;
    }

    /** From lines of the form {@code cpu3 user nice system idle iowait ...}, which follow one for all CPUs. */
    static long idleNanos(List<String> stat, BitSet cpus) {
        long ticks = 0;
        int counted = 0;
        for (int i = 1; i < stat.size() && stat.get(i).startsWith("cpu"); i++) {
            String[] fields = stat.get(i).split(" ", 7);
            if (cpus.get(Integer.parseInt(fields[0].substring("cpu".length())))) {
                ticks += Long.parseLong(fields[4]) + Long.parseLong(fields[5]);
                counted++;
            }
        }
        return ticks * NANOS_PER_TICK / Math.max(1, counted);
    }

    private static List<String> lines(String file) throws IOException {
        return Files.readAllLines(Path.of(file));
    }
}

package dev.tallowpay.store.state.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Stream;

/** CPU time so far, by who spent it. Threads are told apart by their names under /proc. */
record Usage(double calls, double flushes, double compactions, double collections) {
    static Usage nanos(long inCallsNanos) throws IOException {
        return new Usage(
                (double) inCallsNanos, nanosOf("flush") + nanosOf("seal"), nanosOf("merge"), nanosOf("VM Thread"));
    }

    static long residentMib() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("VmRSS:"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) / 1024)
                .sum();
    }

    String microsPerWriteSince(Usage earlier, long writes) {
        double scale = 1e3 * (double) writes;
        double[] parts = {
            calls - earlier.calls,
            flushes - earlier.flushes,
            compactions - earlier.compactions,
            collections - earlier.collections
        };
        return String.format(
                Locale.ROOT,
                "%5.1f = %4.1f + %3.1f + %4.1f + %3.1f",
                Arrays.stream(parts).sum() / scale,
                parts[0] / scale,
                parts[1] / scale,
                parts[2] / scale,
                parts[3] / scale);
    }

    static double nanosOf(String threadName) throws IOException {
        double nanos = 0;
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            for (Path thread : threads.toList()) {
                try {
                    if (Files.readString(thread.resolve("comm")).startsWith(threadName)) {
                        String schedule = Files.readString(thread.resolve("schedstat"));
                        nanos += Double.parseDouble(schedule.substring(0, schedule.indexOf(' ')));
                    }
                } catch (IOException _) {
                    // It has just ended, as those that only a start needs do.
                }
            }
        }
        return nanos;
    }
}

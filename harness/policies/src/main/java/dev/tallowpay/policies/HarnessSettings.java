package dev.tallowpay.policies;

import dev.tallowpay.policies.record.HarnessClock;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * What the harness tells each node that it starts.
 *
 * @param recordDir where nodes write what they do; outside any data folder, so that disk faults spare it
 */
public record HarnessSettings(PolicyName policy, HarnessClock clock, Path recordDir) {
    /** The main class of a node in a drill. */
    public static final String MAIN_CLASS = "dev.tallowpay.policies.HarnessMain";

    private static final String PREFIX = "tallowpay.harness.";

    public List<String> jvmOptions() {
        List<String> options = new ArrayList<>(List.of(
                option("policy", policy.label()),
                option("clock-offset", clock.offsetNanos()),
                option("machine", clock.machine()),
                option("records", recordDir.toAbsolutePath())));
        if (policy == PolicyName.NAIVE || policy == PolicyName.WAITING) {
            // Heaps are sized for the product's short queues. A collapse should not be a mere lack of memory.
            options.add("-Xmx2g");
        }
        return options;
    }

    static HarnessSettings fromSystemProperties() {
        return new HarnessSettings(
                PolicyName.parse(property("policy")),
                new HarnessClock(Long.parseLong(property("clock-offset")), Integer.parseInt(property("machine"))),
                Path.of(property("records")));
    }

    private static String option(String name, Object value) {
        return "-D" + PREFIX + name + "=" + value;
    }

    private static String property(String name) {
        String value = System.getProperty(PREFIX + name);
        if (value == null) {
            throw new IllegalStateException("this main class is for drills only: " + PREFIX + name + " is not set");
        }
        return value;
    }
}

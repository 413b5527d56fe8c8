package dev.tallowpay.overload;

/**
 * Pools the evidence of paths that can stall together, such as those to every shard behind one tier. With many paths,
 * each has too few calls to show a stall soon, and all of those few would be its probes. When many are unanswered and
 * none answers, all their {@link Gate}s close, and they share one series of probes. Thread-safe.
 */
public final class StallGroup {
    /** Calls on fewer paths prove nothing of the others, however many they are. */
    private static final int PATHS_AS_EVIDENCE = 8;

    private final StallDetector detector;

    /** Counts the stretches between answers. */
    private long silence = 1;

    public StallGroup(Clock clock) {
        detector = new StallDetector(clock, PATHS_AS_EVIDENCE);
    }

    /** One gate's part in the group. */
    final class Path {
        private long countedIn;

        void sent(long now) {
            synchronized (detector) {
                if (countedIn != silence) {
                    countedIn = silence;
                    detector.turnedAway(now);
                }
                detector.probed(now);
            }
        }
    }

    void progressed() {
        synchronized (detector) {
            silence++;
            detector.progressed();
        }
    }

    void observeLatency(long nanos) {
        synchronized (detector) {
            detector.observeLatency(nanos);
        }
    }

    boolean stalled(long now) {
        synchronized (detector) {
            return detector.stalled(now);
        }
    }

    boolean probeDue(long now) {
        synchronized (detector) {
            return detector.probeDue(now);
        }
    }
}

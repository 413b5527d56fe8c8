package dev.tallowpay.harness.load;

/**
 * What a short spell at one rate came to.
 *
 * @param goodShare requests whose only attempt got a good answer, over all requests
 * @param p99Ms over good answers, from the planned start
 * @param generatorLagged whether the generator fell behind, so that the trial says nothing of the cluster
 */
public record Trial(
        double offeredPerS, double goodputPerS, double goodShare, double p50Ms, double p99Ms, boolean generatorLagged) {
    /** No request was sent. */
    public static final Trial NONE = new Trial(0, 0, 0, 0, 0, false);

    private static final double MOST_BAD_SHARE = 0.001;
    private static final double MOST_SLOW_SHARE = 0.01;
    static final long MOST_P99_MS = 50;

    /** Two machines' shares of one trial. Each figure is the worse one, so the whole is held only if both are. */
    public Trial with(Trial other) {
        return new Trial(
                offeredPerS + other.offeredPerS,
                goodputPerS + other.goodputPerS,
                Math.min(goodShare, other.goodShare),
                Math.max(p50Ms, other.p50Ms),
                Math.max(p99Ms, other.p99Ms),
                generatorLagged || other.generatorLagged);
    }

    public boolean held() {
        return !generatorLagged && goodShare >= 1 - MOST_BAD_SHARE && p99Ms <= MOST_P99_MS;
    }

    /** Whether a trial of so many requests can no longer be held, however its remaining ones fare. */
    static boolean isLost(double requests, long bad, long slow) {
        return bad > MOST_BAD_SHARE * requests || slow > MOST_SLOW_SHARE * requests;
    }
}

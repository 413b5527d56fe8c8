package dev.tallowpay.harness.matrix;

import java.util.List;
import java.util.stream.IntStream;

/** Cases that follow each other in one drill, and so share its start, warm-up and audit. */
public record Chain(List<Case> cases) {
    private static final int FIRST_START_S = 5;

    /** Recovery is judged over 11 s, and a fault can overrun its time a little. */
    private static final int PROOF_S = 13;

    /** A case that is not back in its 15 s must fail, and not be one episode with the next. */
    private static final int LEAST_PAUSE_S = 17;

    /** Nodes start cold in most storms and in every case with a goal above this. */
    private static final int WARM_GOAL_S = 2;

    private static final int COLD_ALLOWANCE_S = 10;

    /** Deals the cases out like cards, so that each chain has several kinds, and no two lost disks in a row. */
    public static List<Chain> of(List<Case> cases, int longest) {
        int chains = Math.ceilDiv(cases.size(), longest);
        return IntStream.range(0, chains)
                .mapToObj(i -> new Chain(share(cases, i, chains)))
                .toList();
    }

    public static <T> List<T> share(List<T> all, int part, int parts) {
        return IntStream.range(0, all.size())
                .filter(i -> i % parts == part)
                .mapToObj(all::get)
                .toList();
    }

    String name() {
        return cases.getFirst().name() + (cases.size() > 1 ? "-and-more" : "");
    }

    int startS(int position) {
        return FIRST_START_S
                + cases.stream()
                        .limit(position)
                        .mapToInt(each -> each.lengthS() + pauseS(each))
                        .sum();
    }

    /** In a chain, callers give up after 10 s, so that one fault's retries are over before the next. */
    public String scenario() {
        return """
                populations:
                  shoppers: {patience: %ss}
                streams:
                  checkouts: {mix: checkout, rate: 85%%, keys: {replayed: 0.001, conflicting: 0.001, racing: 0.001}}
                faults: [%s]
                chaos: [%s]
                """.formatted(cases.size() > 1 ? 10 : 30, entries(false), entries(true));
    }

    private String entries(boolean storms) {
        StringBuilder entries = new StringBuilder();
        for (int i = 0; i < cases.size(); i++) {
            Case each = cases.get(i);
            if (each.storm() == storms) {
                entries.append("%n  {id: %s, %s, at: %ss, for: %ss},"
                        .formatted(each.name(), each.keys(), startS(i), each.lengthS()));
            }
        }
        return entries.toString();
    }

    private static int pauseS(Case each) {
        return each.recoveryGoalS() > WARM_GOAL_S ? PROOF_S + COLD_ALLOWANCE_S : LEAST_PAUSE_S;
    }
}

package dev.tallowpay.cluster.launch;

import dev.tallowpay.rpc.Tier;
import java.util.ArrayList;
import java.util.List;

/** How Linux is asked to share one machine's CPUs among its nodes. journal/full-size.md has the measurements. */
final class Scheduling {
    /** When CPU is short a gateway must still read and refuse at once, while the tiers behind it can be sent less. */
    private static final List<String> BELOW_GATEWAYS = List.of("nice", "-n", "5");

    /** A node that wakes then lets the running one finish its turn. In a crowd, hardly any turn would run whole. */
    private static final List<String> WITHOUT_INTERRUPTING = List.of("chrt", "--batch", "0");

    /** The niceness is for its session, among which Linux may share CPU out first. */
    static final List<String> ON_IDLE_CPU = List.of("nice", "-n", "19", "chrt", "--idle", "0");

    private static final int CROWD = 100;

    /** Beyond this, a node gets too little CPU ever to repay the optimising compiler. See journal/thousand.md. */
    private static final int MOST_OPTIMISED_NODES_PER_CORE = 16;

    /** Such a node would also take minutes to call its code often enough to have it compiled. See journal/idle-nodes.md. */
    private static final List<String> QUICK_COMPILER =
            List.of("-XX:TieredStopAtLevel=1", "-XX:CompileThresholdScaling=0.1");

    private final int nodes;
    private final boolean besideGateway;
    private final boolean crowded;

    /** @param neighbours the tier of each node on the machine */
    Scheduling(List<Tier> neighbours) {
        nodes = neighbours.size();
        besideGateway = neighbours.contains(Tier.GATEWAY);
        crowded = neighbours.size() > CROWD;
    }

    List<String> compilerFlags(int cores) {
        return nodes > MOST_OPTIMISED_NODES_PER_CORE * cores ? QUICK_COMPILER : List.of();
    }

    /** The commands that go before a node's own. Each execs the next. */
    List<String> prefixFor(Tier tier) {
        List<String> words = new ArrayList<>();
        if (besideGateway && tier != Tier.GATEWAY) {
            words.addAll(BELOW_GATEWAYS);
        }
        if (crowded) {
            words.addAll(WITHOUT_INTERRUPTING);
        }
        return words;
    }
}

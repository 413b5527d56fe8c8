package dev.tallowpay.cluster.cut;

import java.io.IOException;

/** A group has no leader, or the one of a moment ago has not answered a command, as in an election or a handover. */
final class LeaderFailure extends IOException {
    private static final long serialVersionUID = 1;

    LeaderFailure(int group) {
        super("no leader of store group " + group + " answers; is the cluster up?");
    }

    LeaderFailure(NodeFailure cause) {
        super(cause.getMessage(), cause);
    }
}

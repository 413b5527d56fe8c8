package dev.tallowpay.control.leader;

import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.LeaderReport;
import java.util.List;

/**
 * Ends the removal of an issuer once most voters of each store group have it on disk. They tell any replica that they vote
 * for, so no group serves the issuer's tokens afterwards, even if it is cut off together with a gateway.
 */
record IssuerStep(Observations heard) {
    void finish(Draft draft) {
        if (draft.state().getIssuerRemovedAt() != 0
                && draft.storeGroups(group -> !draft.isUnused(group) && !hasSaved(draft, group))
                        .isEmpty()) {
            draft.edit().clearIssuerRemovedAt();
            draft.because("the store refuses the removed issuers");
        }
    }

    private boolean hasSaved(Cluster cluster, Group group) {
        List<Integer> voters =
                heard.leader(group.getId()).map(LeaderReport::getVotersList).orElse(List.of());
        long saved = cluster.replicas(group.getId()).stream()
                .filter(replica -> voters.contains(replica.getSeat().getReplica()))
                .flatMap(replica -> heard.of(replica).stream())
                .filter(beat -> beat.getSavedVersion() >= cluster.state().getIssuerRemovedAt())
                .count();
        return 2 * saved > voters.size();
    }
}

package dev.tallowpay.raft;

import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * An operator's word that some replicas are gone. It stands in for what no replica can know: that the survivors' disks
 * are not old. So it is never stored, and holds for this run only.
 */
final class DeclaredLoss {
    private final int self;
    private final Host host;
    private IntPredicate lost = _ -> false;

    DeclaredLoss(int self, Host host) {
        this.self = self;
        this.host = host;
    }

    /** Replaces any earlier word. A replica that hears of its own loss waits to be swapped out like any other. */
    void declare(IntPredicate replicas) {
        lost = replicas.test(self) ? _ -> false : replicas;
    }

    boolean covers(int replica) {
        return lost.test(replica);
    }

    /** Whether the group can do without this member. It cannot if the lost ones may have committed something alone. */
    boolean excuses(int replica, Membership membership) {
        return covers(replica) && membership.quorum().intersectedBy(lost.negate());
    }

    /**
     * The membership by which this replica and a peer would elect a leader, who then opens its term with it. Survivors that
     * are a quorum need no other. The survivor of two voters holds all that they committed, so any replica will do as its
     * new partner. But a pending one may have gained a vote and gone on with the lost one, so then it must be that.
     */
    Membership applyTo(Membership membership, int peer) {
        List<Integer> gone = membership.members().stream().filter(this::covers).toList();
        if (gone.size() != 1 || membership.voters().size() != 2 || !membership.votes(gone.getFirst())) {
            return membership;
        }
        Placement placement = host.placement();
        if (membership.joint()) {
            return membership.withVoter(membership.pending(), placement).withPending(gone.getFirst());
        }
        int partner = membership.votes(self) ? peer : self;
        return membership.votes(partner) || membership.fences(partner, placement) || covers(partner)
                ? membership
                : membership
                        .withVoter(partner, placement)
                        .withPending(gone.getFirst())
                        .withoutPending();
    }

    /** The same, with the first of these peers that makes a difference. */
    Membership applyTo(Membership membership, Collection<Integer> peers) {
        return peers.stream()
                .map(peer -> applyTo(membership, peer))
                .filter(changed -> !changed.equals(membership))
                .findFirst()
                .orElse(membership);
    }
}

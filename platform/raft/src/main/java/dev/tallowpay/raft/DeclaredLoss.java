package dev.tallowpay.raft;

import java.util.Collection;
import java.util.List;

/**
 * An operator's word that the earlier holders of one seat are gone. It stands in for what no replica can know: that
 * the survivors' disks are not old. So it is never stored, and holds for this run only.
 */
final class DeclaredLoss {
    private final int self;
    private int successor = Holders.NOBODY;

    DeclaredLoss(int self) {
        this.self = self;
    }

    /** Replaces any earlier word. A replica that hears of its own loss waits to be swapped out like any other. */
    void declare(int newHolder) {
        successor = Holders.precedes(self, newHolder) ? Holders.NOBODY : newHolder;
    }

    boolean covers(int holder) {
        return Holders.precedes(holder, successor);
    }

    /** Whether the group can do without this member. It can never do without two. */
    boolean excuses(int holder, Membership membership) {
        return lostOf(membership).equals(List.of(holder));
    }

    /**
     * The membership by which this replica and a peer would elect a leader, who then opens its term with it. Two voters of
     * three are a quorum as they are. The survivor of a pair holds all that the pair committed, so any replica will do as
     * its new partner. But a witness may have gained a vote and gone on with the lost one, so then it must be that.
     */
    Membership applyTo(Membership membership, int peer) {
        List<Integer> lost = lostOf(membership);
        if (!membership.isPair() || lost.size() != 1 || !membership.votes(lost.getFirst())) {
            return membership;
        }
        if (membership.hasWitness()) {
            return membership.withVoter(membership.witness()).withWitness(lost.getFirst());
        }
        int partner = membership.votes(self) ? peer : self;
        return membership.votes(partner) || membership.fences(partner) || covers(partner)
                ? membership
                : membership.withVoter(partner).withWitness(lost.getFirst()).withoutWitness();
    }

    /** The same, with the first of these peers that makes a difference. */
    Membership applyTo(Membership membership, Collection<Integer> peers) {
        return peers.stream()
                .map(peer -> applyTo(membership, peer))
                .filter(changed -> !changed.equals(membership))
                .findFirst()
                .orElse(membership);
    }

    private List<Integer> lostOf(Membership membership) {
        return membership.members().stream().filter(this::covers).toList();
    }
}

package dev.tallowpay.raft;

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
     * The membership by which to elect a leader, who then opens its term with it. Two voters of three are a quorum as they
     * are. The survivor of a pair holds all that the pair committed, and takes the successor as its partner. But if there
     * is a witness, that may have gained a vote and gone on with the lost one, so it must be the partner.
     */
    Membership applyTo(Membership membership) {
        List<Integer> lost = lostOf(membership);
        if (!membership.isPair()
                || lost.size() != 1
                || !membership.votes(lost.getFirst())
                || membership.votes(successor)) {
            return membership;
        }
        return membership.hasWitness()
                ? membership.withVoter(membership.witness()).withWitness(lost.getFirst())
                : membership.withVoter(successor).withWitness(lost.getFirst()).withoutWitness();
    }

    private List<Integer> lostOf(Membership membership) {
        return membership.members().stream().filter(this::covers).toList();
    }
}

package dev.tallowpay.cluster.change;

import dev.tallowpay.cluster.InputException;
import dev.tallowpay.cluster.change.Census.Holder;
import dev.tallowpay.node.map.Posting;
import dev.tallowpay.rpc.Roster;
import java.util.List;
import java.util.Optional;

/**
 * Whether a group can go on without one of its seats. Once the map has forgotten a holder, no process can be started as
 * it again, and a group can do without one member only. So every other member must be known to be there beforehand.
 */
final class Survivors {
    private final Census census;
    private final Posting lost;
    private final List<Posting> ofSeat;
    private final List<Posting> others;
    private final List<Holder> members;

    /** @param lost the seat's holder in force */
    Survivors(Census census, Posting lost) {
        this.census = census;
        this.lost = lost;
        ofSeat = census.replicas(lost.group()).filter(lost::isSameNodeAs).toList();
        others = census.replicas(lost.group())
                .filter(node -> !lost.isSameNodeAs(node))
                .toList();
        members = census.members(lost.group());
    }

    /** Whether an earlier command gave the seat to this holder, which runs, and the group has yet to be told. */
    boolean needOnlyTheWord() {
        return census.holds(lost) && awaitsSuccession();
    }

    /** What is yet to answer, if anything. Throws if waiting will not help. */
    Optional<String> obstacle() {
        if (others.stream().noneMatch(census::answers)) {
            throw new InputException("neither of %s answers, so %s has nothing to be rebuilt from; start them first"
                    .formatted(Patience.names(others), lost.name()));
        }
        long ready = others.stream()
                .filter(census::ready)
                .map(Posting::index)
                .distinct()
                .count();
        if (ofSeat.stream().anyMatch(census::answers) && !awaitsSuccession() && ready < Roster.REPLICAS - 1) {
            throw new InputException("%s is running, and its group needs it until %s are both ready"
                    .formatted(lost.name(), Patience.names(others)));
        }
        if (members.stream().filter(member -> member.hasSeatOf(lost)).count() > 1) {
            throw new InputException(
                    "%s is in the middle of a move, and its group needs one of its two processes; start either"
                            .formatted(lost.name()));
        }
        List<Posting> silent = others.stream()
                .filter(node -> members.isEmpty() || isNeeded(node))
                .filter(node -> !census.holds(node))
                .toList();
        if (!silent.isEmpty()) {
            return Optional.of("a leader of store group %s, which takes %s"
                    .formatted(
                            lost.group(),
                            Patience.brief(silent.stream().map(census::describe).toList())));
        }
        for (Posting node : others) {
            if (members.stream().anyMatch(member -> member.hasSeatOf(node) && isForgotten(member))) {
                if (awaitsSuccession()) {
                    throw new InputException(
                            ("store group %s counts on earlier holders of both %s and %s, and can do without one only."
                                            + " Put its newest data back, or restore a backup")
                                    .formatted(lost.group(), lost.name(), node.name()));
                }
                throw new InputException(
                        "%1$s has been declared lost, and its group still counts on it; finish that with 'replace %1$s' first"
                                .formatted(node.name()));
            }
        }
        return Optional.empty();
    }

    /** A member, or the heir of one, which may know that the group has gone on. */
    private boolean isNeeded(Posting node) {
        return members.stream()
                .anyMatch(member -> member.equals(Holder.of(node)) || (member.hasSeatOf(node) && isForgotten(member)));
    }

    private boolean awaitsSuccession() {
        List<Holder> own =
                members.stream().filter(member -> member.hasSeatOf(lost)).toList();
        return !own.isEmpty() && own.stream().allMatch(this::isForgotten);
    }

    private boolean isForgotten(Holder member) {
        return census.replicas(lost.group()).map(Holder::of).noneMatch(member::equals);
    }
}

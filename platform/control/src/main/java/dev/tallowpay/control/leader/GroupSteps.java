package dev.tallowpay.control.leader;

import dev.tallowpay.control.plan.Progress;
import dev.tallowpay.control.plan.Seats;
import dev.tallowpay.control.plan.Specs;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.state.SlotTable;
import dev.tallowpay.control.wire.Group;
import java.util.List;
import java.util.Locale;

/** Founds store groups, and takes them out of service. */
record GroupSteps(Observations heard, Absences absences) {
    void resize(Draft draft) {
        List<Group> staying = draft.storeGroups(Progress::stays);
        List<Group> draining = draft.storeGroups(group -> group.getStage() == Group.Stage.DRAINING);
        int wanted = Specs.storeGroups(draft);
        if (staying.size() < wanted && !draining.isEmpty()) {
            enter(draft, draining.getFirst(), Group.Stage.SERVING);
        } else if (staying.size() < wanted && staying.stream().allMatch(group -> isSound(draft, group))) {
            int id = draft.state().getNextGroup();
            draft.edit().setNextGroup(id + 1);
            if (Seats.found(draft, id, heard::takesNodes)) {
                draft.because("founding store group %s", id);
            }
        } else if (staying.size() > wanted) {
            Group last = staying.getLast();
            if (draft.isUnused(last)) {
                abandon(draft, last);
            } else if (last.getStage() == Group.Stage.SERVING) {
                enter(draft, last, Group.Stage.DRAINING);
            }
        }
    }

    void advance(Draft draft) {
        for (Group group : draft.storeGroups(_ -> true)) {
            int id = group.getId();
            switch (group.getStage()) {
                case FOUNDING -> found(draft, group);
                case DRAINING -> {
                    if (isDrained(draft, id)) {
                        enter(draft, group, Group.Stage.DETACHING);
                    }
                }
                case DETACHING -> {
                    if (draft.storeGroups(other -> other.getId() != id && !draft.isUnused(other)).stream()
                            .allMatch(other -> hasClosed(other.getId(), id))) {
                        enter(draft, group, Group.Stage.CLOSING);
                    }
                }
                case CLOSING -> {
                    if (hasClosed(id, id) && heard.reports(id, leader -> !leader.getAwaitsArchive())) {
                        draft.remove(group);
                        draft.because("store group %s is closed", id);
                    }
                }
                default -> {}
            }
        }
    }

    /** A group that has lost history may have given slots to the number that is next. */
    private boolean isSound(Cluster cluster, Group group) {
        return !cluster.isUnused(group) && heard.trusted(group.getId()).isPresent();
    }

    /**
     * A group cannot replace a founder before it has begun, nor begin under a number that a history which was given up has
     * used. But until it has slots, another group will do as well.
     */
    private void found(Draft draft, Group group) {
        int floor = draft.state().getTokenKeys().getFloor();
        if (heard.reports(
                group.getId(),
                leader -> leader.getTokenFloor() >= floor
                        && leader.getClosedList().containsAll(draft.formerGroups()))) {
            enter(draft, group, Group.Stage.SERVING);
        } else if (draft.isUnused(group) && (lacksAFounder(draft, group) || hasASpentNumber(draft, group))) {
            abandon(draft, group);
        }
    }

    private boolean lacksAFounder(Cluster cluster, Group group) {
        return cluster.holders(group.getId()).stream()
                .anyMatch(
                        founder -> !cluster.isWelcome(founder) || absences.isOverdue(cluster, cluster.hostOf(founder)));
    }

    /** If another group has lost history too, what this one lacks may yet be wanted. */
    private boolean hasASpentNumber(Cluster cluster, Group group) {
        return heard.lacksHistory(group.getId())
                && cluster.storeGroups(other -> !other.equals(group) && Progress.stays(other)).stream()
                        .allMatch(other -> isSound(cluster, other));
    }

    /** The group's own word counts too, for the control group's table may be behind. */
    private boolean isDrained(Cluster cluster, int id) {
        return !cluster.state().hasMove()
                && cluster.slots().slotsOf(id).isEmpty()
                && heard.reports(
                        id,
                        leader -> !leader.getMoving()
                                && cluster.slots()
                                        .merge(SlotTable.of(leader.getSlotsList()))
                                        .slotsOf(id)
                                        .isEmpty());
    }

    private boolean hasClosed(int group, int peer) {
        return heard.reports(group, leader -> leader.getClosedList().contains(peer));
    }

    /** Its number is not used again, since other groups may have compared their history with it. */
    private static void abandon(Draft draft, Group group) {
        draft.remove(group);

        draft.because("store group %s is given up, unused", group.getId());
    }

    private static void enter(Draft draft, Group group, Group.Stage stage) {
        draft.put(group.toBuilder().setStage(stage));
        draft.because("store group %s is %s", group.getId(), stage.name().toLowerCase(Locale.ROOT));
    }
}

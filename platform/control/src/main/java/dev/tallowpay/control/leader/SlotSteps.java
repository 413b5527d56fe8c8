package dev.tallowpay.control.leader;

import com.google.protobuf.ByteString;
import dev.tallowpay.control.plan.Progress;
import dev.tallowpay.control.plan.Specs;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.state.SlotTable;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.Move;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** Evens the slots out over the store groups that stay, one move at a time. */
record SlotSteps(Observations heard) {
    /** Each new view goes to every node, so a move's progress is published in parts of at least this size. */
    private static final int SLOTS_WORTH_A_VIEW = 256;

    void learn(Draft draft) {
        SlotTable known = draft.slots();
        SlotTable learned = known;
        for (Group group : draft.storeGroups(_ -> true)) {
            learned = learned.merge(SlotTable.of(heard.trusted(group.getId())
                    .map(report -> report.getLeader().getSlotsList())
                    .orElse(List.of())));
        }
        draft.put(learned);
        Move move = draft.state().getMove();
        if (!draft.state().hasMove()) {
            if (!learned.equals(known)) {
                draft.because("learned where slots are");
            }
        } else if (heard.reports(
                move.getSource(), leader -> leader.getLastMove() >= move.getId() && !leader.getMoving())) {
            draft.edit().clearMove();
            draft.because("store group %s has handed slots to %s", move.getSource(), move.getTarget());
        } else if (learned.slotsOf(move.getTarget()).cardinality()
                        - known.slotsOf(move.getTarget()).cardinality()
                >= SLOTS_WORTH_A_VIEW) {
            draft.because("store group %s has more of its slots", move.getTarget());
        }
    }

    /** It waits for all new groups, so that each slot moves once. */
    void order(Draft draft) {
        if (draft.state().hasMove()
                || draft.storeGroups(Progress::stays).size() != Specs.storeGroups(draft)
                || !draft.storeGroups(group -> group.getStage() == Group.Stage.FOUNDING)
                        .isEmpty()) {
            return;
        }
        List<Group> idle = draft.storeGroups(group -> heard.reports(group.getId(), leader -> !leader.getMoving()));
        Optional<Group> source = idle.stream()
                .filter(group -> Progress.surplus(draft, group) > 0)
                .findFirst();
        Optional<Group> target = idle.stream()
                .filter(group -> Progress.surplus(draft, group) < 0)
                .findFirst();
        if (source.isEmpty() || target.isEmpty()) {
            return;
        }
        int count = Math.min(Progress.surplus(draft, source.get()), -Progress.surplus(draft, target.get()));
        BitSet slots = draft.slots().slotsOf(source.get().getId());
        slots.clear(
                0, slots.stream().skip(slots.cardinality() - count).findFirst().orElseThrow());
        draft.edit()
                .setMove(Move.newBuilder()
                        .setId(draft.state().getVersion())
                        .setSource(source.get().getId())
                        .setTarget(target.get().getId())
                        .setSlots(ByteString.copyFrom(slots.toByteArray())));
        draft.because(
                "moving %s slots from store group %s to %s",
                count, source.get().getId(), target.get().getId());
    }
}

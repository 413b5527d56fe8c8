package dev.tallowpay.cluster.cut;

import com.google.protobuf.ByteString;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Giving;
import dev.tallowpay.store.api.v4.GroupStanding;
import dev.tallowpay.store.api.v4.Move;
import dev.tallowpay.store.api.v4.Nothing;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Reopen;
import dev.tallowpay.store.backup.LostSlots;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Slots that were given to a group which has since gone back to before that, so that nobody serves them. Each gets the data
 * that it had when it left its last holder. That is the one which had it in the highest epoch, of those that still keep it.
 * One of the {@link OfflineCopies} may be later. If there is none anywhere, and the operator gives it up, it begins empty.
 * If the giver has gone back as well, it holds them where no caller looks any more, and makes its move again.
 */
final class StrandedSlots {
    private final Groups groups;
    private final Cluster cluster;
    private final boolean giveUp;
    private final Consumer<String> report;

    /** No group may be waiting to have its loss accepted. */
    StrandedSlots(Cluster cluster, Groups groups, boolean giveUp, Consumer<String> report) {
        this.giveUp = giveUp;
        this.report = report;
        this.groups = groups;
        this.cluster = cluster;
    }

    /** Returns whether none is left. A move that is under way must end first. It may be interrupted and repeated. */
    boolean reopen() throws IOException {

        // By number. A group that has been removed holds and keeps nothing.
        List<Giving> holdings =
                new ArrayList<>(Collections.nCopies(groups.numbers().getLast() + 1, Giving.getDefaultInstance()));
        Placement known = Placement.of(cluster.slotTable());
        Slots open = Slots.NONE;
        long latestMs = 0;
        for (int group : groups.numbers()) {
            Answer answer = groups.ask(group, "give", Move.getDefaultInstance());
            holdings.set(group, answer.getMove().getGiving());
            latestMs = Math.max(latestMs, answer.getTimeMs());
            Placement its = Placement.parse(holdings.get(group).getPlacement());
            known = known.merge(its);
            open = open.plus(its.slotsOf(group));
        }
        for (int target : groups.numbers()) {
            Slots left = known.slotsOf(target).minus(open);
            if (!left.isEmpty() && holdings.stream().anyMatch(Giving::hasLeft)) {
                return false;
            }
            if (!left.isEmpty()) {
                // Their next entries must not be dated before they left their last holder.
                groups.write(target, "tick", Long.toString(latestMs));
            }
            SlotCarrier carrier = new SlotCarrier(groups, target, report);
            left = left.minus(takeOffline(carrier, left, known, holdings));
            for (int source : groups.numbers()) {
                Slots its = keptLast(holdings, source, left);
                if (source != target && !its.isEmpty()) {
                    String name = "store group " + source;
                    carrier.tell(its, "go back to when they left " + name + ". Their later keys can pay again.");
                    if (!carrier.carry(
                            name,
                            step -> groups.ask(source, "ship-again", step)
                                    .getFindings()
                                    .getShipment(),
                            its)) {
                        return false;
                    }
                    left = left.minus(its);
                }
            }
            openInPlace(carrier, left, Slots.parse(holdings.get(target).getKept()), known);
        }
        return !movesAgain(holdings, known);
    }

    private void openInPlace(SlotCarrier carrier, Slots slots, Slots kept, Placement known) throws IOException {
        int group = carrier.target();
        carrier.tell(slots.within(kept), "go back to when they last left it. Their later keys can pay again.");
        carrier.tell(
                slots.minus(kept),
                "have no copy left, and begin empty. Their owners lose their balances, orders and products, and all their keys can pay again.");
        Reopen reopen = Reopen.newBuilder()
                .setSlots(slots.toBytes())
                .setPlacement(known.toBytes())
                .build();
        for (boolean behind = !slots.isEmpty(); behind; ) {
            Answer answer = groups.ask(group, "reopen", reopen);
            if (!answer.hasMove()) {
                throw new IOException("store group " + group + " did not open its lost slots");
            }
            Placement its = Placement.parse(answer.getMove().getGiving().getPlacement());
            behind = slots.minus(its.slotsOf(group)).stream().anyMatch(slot -> known.isAheadOf(its, slot));
        }
    }

    private Slots takeOffline(SlotCarrier carrier, Slots slots, Placement known, List<Giving> holdings)
            throws IOException {
        if (slots.isEmpty()) {
            return slots;
        }
        Query query =
                Query.newBuilder().setStanding(Nothing.getDefaultInstance()).build();
        GroupStanding standing =
                groups.ask(carrier.target(), "query", query).getFindings().getStanding();
        var lost = new LostSlots(carrier.target(), slots, known, standing.getResumedAfterMap());
        return new OfflineCopies(cluster, carrier, lost, keptEpochs(holdings), giveUp).recover();
    }

    private static int[] keptEpochs(List<Giving> holdings) {
        int[] epochs = new int[Placement.SLOTS];
        Arrays.fill(epochs, OfflineCopies.NO_COPY);
        for (Giving giving : holdings) {
            Placement then = Placement.parse(giving.getKeptAsOf());
            Slots.parse(giving.getKept()).stream()
                    .forEach(slot -> epochs[slot] = Math.max(epochs[slot], then.epochOfSlot(slot)));
        }
        return epochs;
    }

    private static Slots keptLast(List<Giving> holdings, int source, Slots slots) {
        List<Slots> kept =
                holdings.stream().map(giving -> Slots.parse(giving.getKept())).toList();
        List<Placement> then = holdings.stream()
                .map(giving -> Placement.parse(giving.getKeptAsOf()))
                .toList();
        return Slots.of(slots.within(kept.get(source)).stream()
                .filter(slot -> IntStream.range(0, holdings.size())
                        .noneMatch(other -> kept.get(other).contains(slot)
                                && then.get(other).isAheadOf(then.get(source), slot))));
    }

    /** Returns whether any slot is held only where it is known to have left. If so, a move is then under way. */
    private boolean movesAgain(List<Giving> holdings, Placement known) throws IOException {
        Placement latestHeld = Placement.parse(ByteString.EMPTY);
        List<Slots> held = new ArrayList<>();
        for (Giving giving : holdings) {
            Placement its = Placement.parse(giving.getPlacement());
            held.add(its.slotsOf(held.size()));
            latestHeld = latestHeld.merge(its, held.getLast()::contains);
        }
        for (int source = 0; source < holdings.size(); source++) {
            for (int target = 0; target < holdings.size(); target++) {
                Slots behind = known.slotsOf(target).within(held.get(source)).within(latestHeld.slotsOf(source));
                if (target != source && !behind.isEmpty()) {
                    if (holdings.stream().noneMatch(Giving::hasLeft)) {
                        groups.ask(source, "give", move(target, behind));
                    }
                    return true;
                }
            }
        }
        return false;
    }

    private static Move move(int target, Slots slots) {
        return Move.newBuilder().setTarget(target).setSlots(slots.toBytes()).build();
    }
}

package dev.tallowpay.cluster.cut;

import com.google.protobuf.Message;
import dev.tallowpay.store.api.Giving;
import dev.tallowpay.store.api.Move;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.ShipAgain;
import dev.tallowpay.store.api.Shipment;
import dev.tallowpay.store.api.ShipmentReceipt;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.StoreResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * Slots that were given to a group which has since gone back to before that, so that nobody serves them. Each gets the data
 * that it had when it left its last holder. Slots only move upwards, so that is the highest of those that have any.
 * If the giver has gone back as well, it holds them where no caller looks any more, and makes its move again.
 */
final class StrandedSlots {
    private final Groups groups;
    private final Placement mapped;

    /** No group may be waiting to have its loss accepted. */
    StrandedSlots(Groups groups, Placement mapped) {
        this.groups = groups;
        this.mapped = mapped;
    }

    /** Returns whether none is left. A move that is under way must end first. It may be interrupted and repeated. */
    boolean reopen() throws IOException {
        // Upwards, so that a slot which is on its way is seen at its target if it has left its source.
        List<Giving> holdings = new ArrayList<>();
        Placement known = mapped;
        Slots open = Slots.NONE;
        for (int group = 0; group < groups.count(); group++) {
            holdings.add(ask(group, "give", Move.getDefaultInstance()).getGiving());
            Placement its = Placement.parse(holdings.getLast().getPlacement());
            known = known.merge(its);
            open = open.plus(its.slotsOf(group));
        }
        for (int target = 1; target < groups.count(); target++) {
            Slots left = known.slotsOf(target).minus(open);
            if (!left.isEmpty() && holdings.stream().anyMatch(Giving::hasMove)) {
                return false;
            }
            for (int source = target - 1; !left.isEmpty(); source--) {
                if (source < 0) {
                    throw new IOException(
                            "no group has a copy of %s slots of store group %s".formatted(left.size(), target));
                }
                left = left.minus(carry(source, target, left));
            }
        }
        return !movesAgain(holdings, known);
    }

    /** Returns whether any slot is held only below where it is known to be. If so, a move is then under way. */
    private boolean movesAgain(List<Giving> holdings, Placement known) throws IOException {
        Slots heldHigher = Slots.NONE;
        for (int source = holdings.size() - 1; source >= 0; source--) {
            Slots held = Placement.parse(holdings.get(source).getPlacement()).slotsOf(source);
            for (int target = source + 1; target < holdings.size(); target++) {
                Slots behind = known.slotsOf(target).within(held).minus(heldHigher);
                if (!behind.isEmpty()) {
                    if (holdings.stream().noneMatch(Giving::hasMove)) {
                        ask(source, "give", move(target, behind));
                    }
                    return true;
                }
            }
            heldHigher = heldHigher.plus(held);
        }
        return false;
    }

    private static Move move(int target, Slots slots) {
        return Move.newBuilder().setTarget(target).setSlots(slots.toBytes()).build();
    }

    /** Returns the slots that the target then knows to be with it, or further on. */
    private Slots carry(int source, int target, Slots slots) throws IOException {
        ShipAgain begin = ShipAgain.newBuilder().setMove(move(target, slots)).build();
        for (ShipAgain step = begin; ; ) {
            Shipment shipment = ask(source, "ship-again", step).getShipment();
            ShipmentReceipt receipt = shipment.getCopy() == 0
                    ? ShipmentReceipt.getDefaultInstance()
                    : ask(target, "unload", shipment).getShipmentReceipt();
            if (receipt.getCaughtUp()) {
                Placement its = Placement.parse(receipt.getPlacement());
                return Slots.of(slots.stream().filter(slot -> its.shardOfSlot(slot) >= target));
            }
            if (!receipt.getTaken() && !(shipment.hasOpening() && receipt.getCopy() != 0)) {
                throw new IOException("the copy from store group %s to %s was broken off".formatted(source, target));
            }
            // With each opening that it refuses, the target discards more of what an earlier copy left.
            step = receipt.getTaken()
                    ? ShipAgain.newBuilder().setReceipt(receipt).build()
                    : begin;
        }
    }

    private StoreResponse ask(int group, String command, Message request) throws IOException {
        return StoreResponse.parseFrom(
                groups.write(group, command, HexFormat.of().formatHex(request.toByteArray())));
    }
}

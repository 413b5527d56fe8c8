package dev.tallowpay.control.plan;

import static dev.tallowpay.control.state.Cluster.CONTROL_GROUP;

import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.state.SeatPlacement;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.Host;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Seat;
import dev.tallowpay.control.wire.Tier;
import java.util.Optional;
import java.util.function.Predicate;

/** Fills a group's seats in a draft. The group's own leader then moves the votes. */
public final class Seats {
    private Seats() {}

    /** A seat always has a host that the rule allows, so this fails only if too few hosts are usable. */
    public static boolean found(Draft draft, int id, Predicate<Host> usable) {
        int seats = Specs.seats(draft, id == CONTROL_GROUP ? Tier.CONTROL : Tier.STORE);
        Group group = Group.newBuilder()
                .setId(id)
                .setFounders(seats)
                .setSeats(seats)
                .setPreferredSeat(Math.max(id, 0) % seats)
                .build();
        draft.edit().addGroups(group);
        return fill(draft, group, 0, usable);
    }

    /** Gives a running group as many seats as the spec asks for. */
    public static boolean widen(Draft draft, Group group, Predicate<Host> usable) {
        Group wider = group.toBuilder()
                .setSeats(Specs.seats(draft, Cluster.tierOf(group)))
                .build();
        draft.put(wider.toBuilder());
        return fill(draft, wider, group.getSeats(), usable);
    }

    private static boolean fill(Draft draft, Group group, int first, Predicate<Host> usable) {
        Tier tier = Cluster.tierOf(group);
        for (int number = first; number < group.getSeats(); number++) {
            Optional<Host> host = new HostChooser(draft).forSeat(group, number, usable);
            if (host.isEmpty()) {
                return false;
            }
            Seat.Builder seat = Seat.newBuilder()
                    .setGroup(group.getId())
                    .setNumber(number)
                    .setReplica(SeatPlacement.id(number, number < group.getFounders() ? 0 : draft.takeId()));
            draft.add(
                    Node.newBuilder()
                            .setTier(tier)
                            .setIndex(draft.freeIndex(tier))
                            .setSeat(seat),
                    host.get());
        }
        return true;
    }

    /** A new node of the same name takes the seat over. */
    public static void moveTo(Draft draft, Node holder, Host host) {
        draft.add(
                Node.newBuilder()
                        .setTier(holder.getTier())
                        .setIndex(holder.getIndex())
                        .setSeat(vacate(draft, holder)),
                host);
    }

    /** The spare keeps its name and its process. */
    public static void moveTo(Draft draft, Node holder, Node spare) {
        draft.put(
                spare.toBuilder().setSpare(false).setStage(Node.Stage.STARTING).setSeat(vacate(draft, holder)));
    }

    private static Seat.Builder vacate(Draft draft, Node holder) {
        draft.node(holder.getId())
                .filter(Cluster::stays)
                .ifPresent(node -> draft.put(node.toBuilder().setStage(Node.Stage.LEAVING)));
        return holder.getSeat().toBuilder()
                .setReplica(SeatPlacement.id(holder.getSeat().getNumber(), draft.takeId()));
    }
}

package dev.tallowpay.control.leader;

import dev.tallowpay.control.plan.HostChooser;
import dev.tallowpay.control.plan.Seats;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.Host;
import dev.tallowpay.control.wire.Node;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/** Finds a lost replica's seat a new holder, where somebody is there to run it. */
record Successors(Draft draft, Observations heard) {
    /** A spare or another host in the same zone, or failing that, wherever the rule on zones allows. */
    boolean choose(Node lost) {
        String zone = draft.hostOf(lost).getZone();
        return choose(lost, host -> host.getZone().equals(zone)) || choose(lost, _ -> true);
    }

    private boolean choose(Node lost, Predicate<Host> near) {
        HostChooser chooser = new HostChooser(draft);
        Group group = draft.groupOf(lost);
        int seat = lost.getSeat().getNumber();
        List<Node> spares = draft.nodes(node ->
                node.getSpare() && node.getTier() == lost.getTier() && heard.answers(node) && !draft.isDrained(node));
        Function<Host, Optional<Node>> spareOn = host -> spares.stream()
                .filter(spare -> spare.getHost().equals(host.getName()))
                .findFirst();
        Optional<Node> spare = chooser.forSeat(
                        group, seat, near.and(host -> spareOn.apply(host).isPresent()))
                .flatMap(spareOn);
        if (spare.isPresent()) {
            Seats.moveTo(draft, lost, spare.get());
            return true;
        }
        List<Host> failed = draft.holdersOf(lost.getSeat()).stream()
                .filter(holder -> holder.getId() == lost.getId() || heard.cannotStore(holder))
                .map(draft::hostOf)
                .toList();
        Optional<Host> host =
                chooser.forSeat(group, seat, near.and(heard::takesNodes).and(other -> !failed.contains(other)));
        host.ifPresent(chosen -> Seats.moveTo(draft, lost, chosen));
        return host.isPresent();
    }
}

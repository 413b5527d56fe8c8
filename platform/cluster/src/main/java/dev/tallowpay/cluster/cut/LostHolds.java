package dev.tallowpay.cluster.cut;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.SaleLines;
import dev.tallowpay.store.api.SaleLines.Sale;
import dev.tallowpay.store.api.v4.RestoreHold;
import dev.tallowpay.store.format.KnownCommands;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Gives merchants the held orders back that only their shoppers still have, since only a merchant's group ends a hold, and gives
 * shoppers the ends that they have lost. It may be interrupted and repeated. See journal/bugs/store-holds-after-accept-loss.md.
 *
 * @param giveUp do without them if history cannot be read
 */
record LostHolds(Cluster cluster, boolean giveUp, Consumer<String> report) {
    /** Returns false if they must wait for the end of an upgrade. */
    boolean restore() throws IOException {
        List<RestoreHold> lost;
        try {
            lost = Cuts.with(cluster, Set.of(), this::findIn);
        } catch (IOException e) {
            return doWithoutSearch(e, awaitsUpgrade(new Groups(cluster)));
        }
        if (lost.isEmpty()) {
            return true;
        }
        Groups groups = new Groups(cluster);
        if (awaitsUpgrade(groups)) {
            report.accept(
                    "Held orders that were lost: %s. To bring them back, run this again once every node is upgraded."
                            .formatted(lost.size()));
            return false;
        }
        Placement placement = Placement.of(cluster.slotTable());
        for (RestoreHold hold : lost) {
            groups.ask(placement.shardOf(Names.subject(SaleLines.partyOf(hold))), "restore-hold", hold);
        }
        long ends = lost.stream().filter(RestoreHold::hasShopper).count();
        if (ends < lost.size()) {
            report.accept(
                    "Held orders that were lost, and are back with their merchants: %s.".formatted(lost.size() - ends));
        }
        if (ends > 0) {
            report.accept("Ends of holds that were lost, and are back with their shoppers: %s.".formatted(ends));
        }
        return true;
    }

    /** A node of an earlier release cannot list its held orders. Returns whether they are given up for good. */
    boolean doWithoutSearch(IOException failure, boolean awaitsUpgrade) throws IOException {
        if (awaitsUpgrade) {
            report.accept(
                    "Lost held orders cannot be looked for yet (%s). To bring any back, run this again once every node is upgraded."
                            .formatted(failure.getMessage()));
            return false;
        }
        if (!giveUp) {
            throw failure;
        }
        report.accept("Any held orders that were lost stay held: " + failure.getMessage());
        return true;
    }

    private static boolean awaitsUpgrade(Groups groups) throws IOException {
        for (int group : groups.numbers()) {
            if (groups.format(group) < KnownCommands.STOCK_FORMAT) {
                return true;
            }
        }
        return false;
    }

    private List<RestoreHold> findIn(Cut cut) throws IOException {
        SaleLists lists = SaleLists.of(cut, "list-held");
        Set<Sale> unmatched = new HashSet<>();
        SaleLines.match(lists, lists.passes(), (order, _) -> unmatched.add(order));
        List<RestoreHold> lost = new ArrayList<>();
        if (!unmatched.isEmpty()) {
            lists.readHeld(cluster.dir().resolve("held-" + cut.id()), hold -> {
                if (unmatched.contains(Sale.of(hold))) {
                    lost.add(hold);
                }
            });
        }
        return lost;
    }
}

package dev.tallowpay.cluster.cut;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Decision;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.LostPayments;
import dev.tallowpay.store.api.v4.Nothing;
import dev.tallowpay.store.api.v4.OrderEntry;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Reconcile;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.cut.OrderMatching;
import dev.tallowpay.store.cut.OrderRepair;
import dev.tallowpay.store.format.KnownCommands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/**
 * Compares what the parties of every order have, makes each {@link OrderRepair}, and then lets the holds end again that a loss has
 * left in doubt. It may be interrupted and repeated. See journal/losses.md.
 */
final class Reconciliation {
    private static final Duration REST = Duration.ofMillis(200);
    private static final int VAIN_ROUNDS = 100;

    /** With the longest ids, they fill half of a command. */
    private static final int PAYMENTS_AT_ONCE = 200;

    private final Cluster cluster;
    private final boolean giveUp;
    private final OrderNames orders;
    private final Consumer<String> report;
    private final Map<Party.RoleCase, Long> restored = new EnumMap<>(Party.RoleCase.class);
    private final List<Map.Entry<OrderRepair, OrderEntry>> declined = new ArrayList<>();

    /** @param giveUp do without the search if history cannot be read */
    Reconciliation(Cluster cluster, boolean giveUp, OrderNames orders, Consumer<String> report) {
        this.cluster = cluster;
        this.giveUp = giveUp;
        this.orders = orders;
        this.report = report;
    }

    /** Whether any holds are in doubt. */
    boolean isDue() throws IOException {
        return earliestLossMs(new Groups(cluster)) != Long.MAX_VALUE;
    }

    /** Returns the time through which {@link #endDoubt} may then be called. None if it must wait for the end of an upgrade. */
    OptionalLong repair() throws IOException {
        Groups groups = new Groups(cluster);
        if (awaitsUpgrade(Shards.each(groups.numbers(), groups::format).values())) {
            return OptionalLong.empty();
        }
        long beganMs = Collections.max(Shards.each(
                        groups.numbers(),
                        group -> groups.write(group, "tick", "0").getTimeMs())
                .values());
        try (UnsettledOrders unsettled = new UnsettledOrders(cluster.dir(), orders)) {
            BitSet seconds = search(new BitSet(), unsettled);
            if (!seconds.isEmpty()) {
                var _ = search(seconds, unsettled);
            }
            unsettled.publish().ifPresent(report);
        }
        restored.forEach((role, entries) ->
                report.accept("Entries of orders that were lost, and are back with their %ss: %s."
                        .formatted(
                                role == Party.RoleCase.OPERATOR
                                        ? "funder"
                                        : role.name().toLowerCase(Locale.ROOT),
                                entries)));
        return OptionalLong.of(beganMs);
    }

    /** A node of an earlier release can neither list its orders nor take what they lack. */
    boolean awaitsUpgrade(Collection<Integer> formats) {
        boolean awaits = Collections.min(formats) < KnownCommands.LOSS_FORMAT;
        if (awaits) {
            report.accept(
                    "Lost held orders cannot be looked for yet. To bring any back, run this again once every node is upgraded.");
        }
        return awaits;
    }

    void doWithoutSearch(IOException failure) throws IOException {
        if (!giveUp) {
            throw failure;
        }
        report.accept("Any held orders that were lost stay held, and others may end twice: " + failure.getMessage());
    }

    /** Returns the seconds that are left for a second search. */
    private BitSet search(BitSet seconds, UnsettledOrders unsettled) throws IOException {
        Path entries = Files.createTempFile(cluster.dir(), "orders-", "");
        try {
            OrderMatching matching;
            try {
                matching = Cuts.with(cluster, Set.of(), cut -> match(cut, seconds, entries));
            } catch (IOException e) {
                doWithoutSearch(e);
                return new BitSet();
            }
            matching.repair(entries, repairs -> make(repairs, unsettled));
            offerAgain(unsettled);
            return matching.seconds();
        } finally {
            Files.deleteIfExists(entries);
        }
    }

    private static OrderMatching match(Cut cut, BitSet seconds, Path entries) throws IOException {
        SaleLists lists = SaleLists.of(cut, "list-orders", HexFormat.of().formatHex(seconds.toByteArray()));
        OrderMatching matching = new OrderMatching(lists, lists.passes());
        if (matching.hasOrders()) {
            lists.copyEntriesTo(entries);
        }
        return matching;
    }

    private void make(List<OrderRepair> repairs, UnsettledOrders unsettled) throws IOException {
        Groups groups = new Groups(cluster);
        Placement placement = Placement.of(cluster.slotTable());
        Map<Integer, List<LostPayments.Item>> payments = new TreeMap<>();
        for (OrderRepair repair : repairs) {
            for (OrderEntry entry : repair.restored()) {
                if (!restore(groups, placement.shardOf(Names.subject(entry.getOwner())), entry)) {
                    declined.add(Map.entry(repair, entry));
                } else if (entry.getEntry().getKind() == Entry.Kind.FUNDING
                        && !entry.getOwner().hasShopper()
                        && !entry.getEntry().getStatus().hasKey()) {
                    unsettled.addKeyOf(repair, entry);
                }
            }
            if (repair.hasLostItsPayment()) {
                int group = placement.shardOf(
                        Names.subject(Names.shopper(repair.id().getShopper())));
                payments.computeIfAbsent(group, _ -> new ArrayList<>())
                        .add(LostPayments.Item.newBuilder()
                                .setOrder(repair.id())
                                .setMerchant(repair.merchant().getMerchant())
                                .build());
            }
            for (OrderEntry entry : repair.unsettled()) {
                unsettled.add(repair, entry);
            }
        }
        for (Map.Entry<Integer, List<LostPayments.Item>> ofGroup : payments.entrySet()) {
            for (List<LostPayments.Item> some : ofGroup.getValue().stream()
                    .gather(Gatherers.windowFixed(PAYMENTS_AT_ONCE))
                    .toList()) {
                groups.ask(
                        ofGroup.getKey(),
                        "reconcile",
                        Reconcile.newBuilder()
                                .setLostPayments(LostPayments.newBuilder().addAllItems(some))
                                .build());
            }
        }
    }

    /** A refund may have been paid with the money of other orders, whose captures have come back since. */
    private void offerAgain(UnsettledOrders unsettled) throws IOException {
        Groups groups = new Groups(cluster);
        Placement placement = Placement.of(cluster.slotTable());
        for (Map.Entry<OrderRepair, OrderEntry> lost : declined) {
            OrderEntry entry = lost.getValue();
            if (!restore(groups, placement.shardOf(Names.subject(entry.getOwner())), entry)) {
                unsettled.add(lost.getKey(), entry);
            }
        }
        declined.clear();
    }

    /** Returns whether its owner has it. A sale that the loss has put on its way again must arrive before its end. */
    private boolean restore(Groups groups, int group, OrderEntry entry) throws IOException {
        String request = HexFormat.of()
                .formatHex(Reconcile.newBuilder().setRestore(entry).build().toByteArray());
        for (int round = 0; ; round++) {
            Answer answer = Answer.parseFrom(groups.askLeader(group, "reconcile", request));
            if (answer.getRejection().getReason() != Rejection.Reason.ORDER_NOT_SETTLED || round == VAIN_ROUNDS) {
                Decision decision = Groups.taken(group, "reconcile", answer).getDecision();
                if (decision.hasApplied() && !decision.getReplayed()) {
                    restored.merge(entry.getOwner().getRoleCase(), 1L, Long::sum);
                }
                return decision.hasApplied();
            }
            LockSupport.parkNanos(REST.toNanos());
        }
    }

    /** A slot that moves between the readings of two groups shows in neither, so all must be clear twice in a row. */
    void endDoubt(long throughMs) throws IOException {
        Reconcile done = Reconcile.newBuilder().setDoneThroughMs(throughMs).build();
        for (int round = 0, clear = 0; clear < 2; round++) {
            if (round == VAIN_ROUNDS) {
                throw new IOException("slots with held orders are still on their way, for which they need a ledger");
            }
            Groups groups = new Groups(cluster);
            if (earliestLossMs(groups) > throughMs) {
                clear++;
            } else {
                clear = 0;
                Shards.each(groups.numbers(), group -> groups.ask(group, "reconcile", done));
                LockSupport.parkNanos(round == 0 ? 0 : REST.toNanos());
            }
        }
    }

    private static long earliestLossMs(Groups groups) throws IOException {
        Query query =
                Query.newBuilder().setStanding(Nothing.getDefaultInstance()).build();
        long earliestMs = Long.MAX_VALUE;
        for (int group : groups.numbers()) {
            long lossMs = groups.ask(group, "query", query)
                    .getFindings()
                    .getStanding()
                    .getUnreconciledMs();
            earliestMs = lossMs == 0 ? earliestMs : Math.min(earliestMs, lossMs);
        }
        return earliestMs;
    }
}

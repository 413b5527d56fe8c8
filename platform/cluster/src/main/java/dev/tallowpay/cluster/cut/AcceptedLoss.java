package dev.tallowpay.cluster.cut;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.remote.Neighbours;
import dev.tallowpay.files.Folders;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.Nothing;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Write;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Lets a group go on without what it has lost, and books that. One side of some transfers is gone, so an account of its own
 * takes their place. It may be interrupted and repeated.
 */
public final class AcceptedLoss {
    private static final String ACCOUNT = Books.LOSS + ":history";
    private static final Party OWNER = Party.newBuilder().setOther(ACCOUNT).build();
    private static final String LOST = "history_lost";
    private static final String UNCOMPARED = "awaits_comparison";
    private static final Duration REST = Duration.ofSeconds(1);
    private static final int READINGS = 10;
    private static final int TELLINGS = 10;
    private static final int LOOKS = 60;

    private final Cluster cluster;
    private final Consumer<String> report;
    private final boolean giveUp;
    private final OrderNames orders;
    private final Stocktaking stocktaking;

    private final Path unbooked;

    /**
     * @param giveUp lost slots do without the copies that cannot be found or read
     * @param report is told what was lost besides money, a sentence at a time
     */
    public AcceptedLoss(Cluster cluster, boolean giveUp, OrderNames orders, Consumer<String> report) {
        this.orders = orders;
        this.giveUp = giveUp;
        this.report = report;
        this.stocktaking = new Stocktaking(cluster, report);
        this.cluster = cluster;
        this.unbooked = cluster.folder().unbookedLoss();
    }

    /** Returns whether there is a loss to {@link #book}. A group that only waits to compare its history has none. */
    public boolean accept(int group) throws IOException {
        Groups groups = new Groups(cluster);
        if (!groups.numbers().contains(group)) {
            throw new InputException("there is no store group " + group);
        }
        if (groups.has(group, "refused") && groups.has(group, "leader") && groups.says(group, LOST)) {
            giveUpRefusedFolder(group);
        }
        if (catchUp(groups, group)) {
            groups = awaitComparison(group);
            if (!groups.says(group, LOST)) {
                report.accept("No witness knows of a later write, so none is given up.");
                return Files.exists(unbooked);
            }
            report.accept("It had made later writes, which the archive lacks. Those are given up.");
        }
        noteLoss(groups, group);
        if (groups.says(group, LOST) || groups.says(group, UNCOMPARED)) {
            tellLeader(group, groups.says(group, LOST));
        } else if (!Files.exists(unbooked)) {
            // A backup may have been taken between an acceptance and its recount.
            if (!groups.allHaveLeaders()
                    || groups.anySays(LOST)
                    || groups.anySays(UNCOMPARED)
                    || !(stocktaking.isDue() || reconciliation().isDue())) {
                throw new InputException("store group " + group + " knows of no lost history");
            }
            Folders.replace(unbooked, new byte[0]);
        }
        return Files.exists(unbooked);
    }

    private void giveUpRefusedFolder(int group) throws IOException {
        if (!giveUp) {
            throw new IOException(
                    "a replica of store group %s has refused its folder, which may hold the lost writes; 'status' names it. Start the group from that data, or empty that folder, or add --give-up"
                            .formatted(group));
        }
        report.accept("Giving up whatever only the refused folder of store group %s holds.".formatted(group));
    }

    private boolean catchUp(Groups groups, int group) throws IOException {
        var catchUp = new GroupCatchUp(cluster, groups, group, giveUp, orders, report);
        boolean restarted = cluster.topology().archive().isPresent()
                && (groups.has(group, GroupCatchUp.HALTED) || groups.says(group, LOST))
                && catchUp.run();
        if (restarted) {
            awaitComparison(group);
            // The archive may go on beyond a damaged object, or have a second history.
            catchUp.listAbandoned();
        }
        return restarted;
    }

    /** Until the group knows whether it still lacks anything. */
    private Groups awaitComparison(int group) throws IOException {
        for (int look = 0; look < LOOKS; look++) {
            LockSupport.parkNanos(REST.toNanos());
            // What a leader says of itself counts only once it has applied its log.
            if (new Groups(cluster).serves(group)) {
                Groups groups = new Groups(cluster);
                if (groups.has(group, "leader") && (groups.says(group, LOST) || !groups.says(group, UNCOMPARED))) {
                    return groups;
                }
            }
        }
        throw new IOException(
                "store group %s has caught up, but has yet to compare its history; start all other groups and a ledger, and run this again if 'status' then shows a loss"
                        .formatted(group));
    }

    private void noteLoss(Groups groups, int group) throws IOException {
        if (groups.says(group, LOST)) {
            Folders.replace(unbooked, new byte[0]);
        }
    }

    /** A group that has lost history first compares it with the others, and holds an election. */
    private void tellLeader(int group, boolean knownLost) throws IOException {
        boolean lost = knownLost;
        for (int telling = 1; ; telling++) {
            try {
                Groups groups = new Groups(cluster);
                noteLoss(groups, group);
                lost |= groups.says(group, LOST);
                groups.write(group, lost ? "accept-loss" : "end-wait");
                return;
            } catch (IOException e) {
                if (telling == TELLINGS) {
                    throw new Groups(cluster).says(group, UNCOMPARED)
                            ? new IOException(
                                    "store group %s must first compare its history with every other group; start them and a ledger, deal with any lost history of higher groups, and run this again"
                                            .formatted(group),
                                    e)
                            : e;
                }
                LockSupport.parkNanos(REST.toNanos());
            }
        }
    }

    /** Returns the money that the loss made from nowhere; negative if it took some away. */
    public long book() throws IOException {
        while (true) {
            List<Integer> groups = cluster.layout().groups();
            try {
                return bookOnce();
            } catch (IOException e) {
                // A removal that the loss held up ends as soon as it is accepted.
                new Neighbours(cluster).refresh();
                if (cluster.layout().groups().containsAll(groups)) {
                    throw e;
                }
            }
        }
    }

    private long bookOnce() throws IOException {
        OptionalLong repairedMs = acrossElections(() -> {
            settledBooks();
            stocktaking.run();
            return reconciliation().repair();
        });
        long bookings = ask(
                        "query",
                        Query.newBuilder()
                                .setOwner(OWNER)
                                .setAccount(Nothing.getDefaultInstance())
                                .build())
                .getFindings()
                .getAccount()
                .getSequence();
        Books books = Books.of(cluster);
        long difference = books.difference().longValueExact();
        // The key follows the account as it was before these books, so that two commands do not both book them.
        Write entry = Write.newBuilder()
                .setOwner(OWNER)
                .setKey(Key.newBuilder()
                        .setText(Names.text("after-" + bookings))
                        .setFingerprint(ByteString.copyFromUtf8(Long.toString(difference))))
                .setBookLoss(-difference)
                .build();
        if (difference != 0 && !ask("write", entry).getDecision().hasApplied()) {
            throw new IOException("the store did not take the entry");
        }
        if (repairedMs.isPresent()) {
            // Last, since the doubt is what tells another host, or a restore of a cut from now, that this work is owed.
            acrossElections(() -> {
                reconciliation().endDoubt(repairedMs.getAsLong());
                return repairedMs;
            });
            Files.deleteIfExists(unbooked);
            Folders.sync(cluster.dir());
        }
        return difference;
    }

    private Reconciliation reconciliation() {
        return new Reconciliation(cluster, giveUp, orders, report);
    }

    private Answer ask(String command, Message request) throws IOException {
        int group = Placement.of(cluster.slotTable()).shardOf(ACCOUNT);
        return acrossElections(() -> new Groups(cluster).ask(group, command, request));
    }

    private static <T> T acrossElections(Patience.Step<T> step) throws IOException {
        return new Patience(Clock.SYSTEM, LockSupport::parkNanos).acrossElections(step);
    }

    /** A rolled-back outbox holds credits that have arrived long since, and they count twice until it hears so. */
    private Books settledBooks() throws IOException {
        Books last = null;
        for (int reading = 0; reading < READINGS; reading++) {
            LockSupport.parkNanos(REST.toNanos());
            Groups groups = new Groups(cluster);
            // An election costs a reading. The last one names the group that has no leader.
            if (!groups.allHaveLeaders() && reading < READINGS - 1) {
                continue;
            }
            boolean whole = agree(groups) && new StrandedSlots(cluster, groups, giveUp, report).reopen();
            Books books = whole ? Books.of(cluster) : null;
            if (books != null && last != null && books.difference().equals(last.difference())) {
                return books;
            }
            last = books;
        }
        throw new IOException(
                "the groups have not settled with each other or ended a move, for which they need a ledger");
    }

    private static boolean agree(Groups groups) throws IOException {
        boolean heard = true;
        for (int group : groups.numbers()) {
            if (groups.says(group, LOST)) {
                throw new IOException("store group " + group + " has lost history");
            }
            heard &= !groups.says(group, "history_lost_by") && !groups.says(group, UNCOMPARED);
        }
        return heard;
    }
}

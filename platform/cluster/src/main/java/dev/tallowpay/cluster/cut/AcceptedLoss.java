package dev.tallowpay.cluster.cut;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.InputException;
import dev.tallowpay.files.Folders;
import dev.tallowpay.store.api.Branch;
import dev.tallowpay.store.api.Counter;
import dev.tallowpay.store.api.Decision;
import dev.tallowpay.store.api.Ops;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.StoreResponse;
import dev.tallowpay.store.api.Transaction;
import dev.tallowpay.store.api.Transfers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets a group go on without what it has lost, and books that. One side of some transfers is gone, so an account of its own
 * takes their place. It may be interrupted and repeated.
 */
public final class AcceptedLoss {
    private static final String ACCOUNT = Books.LOSS + ":history";
    private static final String LOST = "history_lost";
    private static final String UNCOMPARED = "awaits_comparison";
    private static final Duration REST = Duration.ofSeconds(1);
    private static final int READINGS = 10;
    private static final int TELLINGS = 10;

    private final Cluster cluster;

    /** Exists from the acceptance until the booking. Without it, a difference in the books has no known cause. */
    private final Path unbooked;

    public AcceptedLoss(Cluster cluster) {
        this.cluster = cluster;
        this.unbooked = cluster.dir().resolve("unbooked-loss");
    }

    /** Returns whether there is a loss to {@link #book}. A group that only waits to compare its history has none. */
    public boolean accept(int group) throws IOException {
        Groups groups = new Groups(cluster);
        if (group < 0 || group >= groups.count()) {
            throw new InputException("there is no store group " + group);
        }
        noteLoss(groups, group);
        if (groups.says(group, LOST) || groups.says(group, UNCOMPARED)) {
            tellLeader(group);
        } else if (!Files.exists(unbooked)) {
            throw new InputException("store group " + group + " knows of no lost history");
        }
        return Files.exists(unbooked);
    }

    private void noteLoss(Groups groups, int group) throws IOException {
        if (groups.says(group, LOST)) {
            Folders.replace(unbooked, new byte[0]);
        }
    }

    /** A group that has lost history first compares it with the others, and holds an election. */
    private void tellLeader(int group) throws IOException {
        for (int telling = 1; ; telling++) {
            try {
                Groups groups = new Groups(cluster);
                noteLoss(groups, group);
                groups.write(group, "accept-loss");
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
        Books books = settledBooks();
        long difference = books.difference().longValueExact();
        long booked = books.balances()
                .getOrDefault(Books.LOSS, Books.Line.EMPTY)
                .total()
                .longValueExact();
        Counter balance = Transfers.balance(0);
        // Only from the balance that these books saw, so that two commands do not both book it.
        Transaction entry = Transaction.newBuilder()
                .setOwner(ACCOUNT)
                .addBranches(Branch.newBuilder()
                        .addConditions(Ops.atLeast(balance, booked))
                        .addConditions(Ops.atMost(balance, booked))
                        .addMutations(Ops.add(balance, -difference)))
                .build();
        byte[] answer = new Groups(cluster)
                .write(
                        Placement.of(cluster.slotTable()).shardOf(ACCOUNT),
                        "transact",
                        HexFormat.of().formatHex(entry.toByteArray()));
        if (StoreResponse.parseFrom(answer).getDecision().getState() != Decision.State.APPLIED) {
            throw new IOException("the store did not take the entry");
        }
        Files.deleteIfExists(unbooked);
        Folders.sync(cluster.dir());
        return difference;
    }

    /** A rolled-back outbox holds credits that have arrived long since, and they count twice until it hears so. */
    private Books settledBooks() throws IOException {
        Books last = null;
        for (int reading = 0; reading < READINGS; reading++) {
            LockSupport.parkNanos(REST.toNanos());
            Groups groups = new Groups(cluster);
            boolean whole = agree(groups) && new StrandedSlots(groups, Placement.of(cluster.slotTable())).reopen();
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
        for (int group = 0; group < groups.count(); group++) {
            if (groups.says(group, LOST)) {
                throw new IOException("store group " + group + " has lost history");
            }
            heard &= !groups.says(group, "history_lost_by") && !groups.says(group, UNCOMPARED);
        }
        return heard;
    }
}

package dev.tallowpay.store.state;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.store.api.Branch;
import dev.tallowpay.store.api.Decision;
import dev.tallowpay.store.api.KeyRef;
import dev.tallowpay.store.api.OnceKey;
import dev.tallowpay.store.api.Send;
import dev.tallowpay.store.api.Transaction;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Decides transactions: replay a settled key, or take the first branch that holds. */
final class Transactions {
    private static final Decision BACKLOGGED =
            Decision.newBuilder().setState(Decision.State.BACKLOGGED).build();

    private static final Decision HISTORY_LOST =
            Decision.newBuilder().setState(Decision.State.HISTORY_LOST).build();

    /** A short command can ask for long reads, and an entry that filled the heap would do so at every restart. */
    private static final int FOUND_BYTES_PER_ENTRY = 1 << 20;

    private final Holdings shard;
    private final Owners owners;
    private final OnceKeys keys;
    private final OldSpellings spellings;
    private final Mutations mutations;
    private final Outbox outbox;
    private final Links links;
    private int foundBytes;

    Transactions(
            Holdings shard,
            Owners owners,
            OnceKeys keys,
            OldSpellings spellings,
            Mutations mutations,
            Outbox outbox,
            Links links) {
        this.links = links;
        this.shard = shard;
        this.owners = owners;
        this.keys = keys;
        this.spellings = spellings;
        this.mutations = mutations;
        this.outbox = outbox;
    }

    void beginEntry() {
        foundBytes = 0;
    }

    Decision decide(Transaction transaction, long nowMillis) {
        Owner owner = owners.forWriting(transaction.getOwner());
        Decision replay = transaction.hasOnce() ? keys.replay(owner, transaction.getOnce()) : null;
        if (replay != null) {
            return replay.getFoundCount() > 0 && entryIsFull() ? BACKLOGGED : counted(replay);
        }
        if (links.lostHistory()) {
            return HISTORY_LOST;
        }
        for (Branch branch : transaction.getBranchesList()) {
            if (Reads.allHold(owner, branch.getConditionsList())) {
                return branch.getReadsCount() > 0 && entryIsFull()
                        ? BACKLOGGED
                        : counted(take(branch, transaction, owner, nowMillis));
            }
        }
        return Decision.getDefaultInstance();
    }

    Decision close(KeyRef key) {
        Owner owner = owners.forWriting(key.getOwner());
        boolean open = links.lostHistory() && keys.lookUp(owner, key.getKey()).getState() == Decision.State.OPEN;
        return open ? HISTORY_LOST : keys.close(owner, key);
    }

    /** With {@code inDoubt}, a key that is not settled here may have been in a history that is lost. */
    Decision lookUp(KeyRef key, boolean inDoubt) {
        Owner owner = owners.forReading(key.getOwner());
        Decision found = keys.lookUp(owner, key.getKey());
        if (found.getState() == Decision.State.OPEN) {
            found = spellings.of(owner, key.getKey()).stream()
                    .findFirst()
                    .map(spelling -> keys.lookUp(owner, spelling))
                    .orElse(found);
        }
        return inDoubt && found.getState() == Decision.State.OPEN ? HISTORY_LOST : found;
    }

    /** Answers a transaction only if its key is settled, and changes nothing. */
    Decision replay(Transaction transaction) {
        if (!transaction.hasOnce()) {
            return HISTORY_LOST;
        }
        Owner owner = owners.forReading(transaction.getOwner());
        Decision replay = keys.replay(owner, transaction.getOnce());
        return replay == null ? replayOfOldSpelling(owner, transaction.getOnce()) : replay;
    }

    /** Of several, the one that was given this request. */
    private Decision replayOfOldSpelling(Owner owner, OnceKey once) {
        return spellings.of(owner, once.getKey()).stream()
                .map(key -> requireNonNull(
                                keys.replay(owner, once.toBuilder().setKey(key).build()))
                        .toBuilder()
                        .setKey(key)
                        .build())
                .min(Comparator.comparing(replay -> replay.getState() == Decision.State.MISMATCH))
                .orElse(HISTORY_LOST);
    }

    /** Why nothing can be sent to a shard now; null if it can. */
    @Nullable
    Decision obstacleTo(int destination) {
        // Its data may yet be replaced by a better copy, and the send with it.
        if (links.lostHistory() || links.with(destination).otherLostHistory()) {
            return HISTORY_LOST;
        }
        return outbox.isFull(destination) ? BACKLOGGED : null;
    }

    private boolean entryIsFull() {
        return foundBytes >= FOUND_BYTES_PER_ENTRY;
    }

    private Decision counted(Decision decision) {
        if (decision.getFoundCount() > 0) {
            foundBytes += decision.getSerializedSize();
        }
        return decision;
    }

    private Decision take(Branch branch, Transaction transaction, Owner owner, long nowMillis) {
        for (Send send : branch.getSendsList()) {
            Decision obstacle = obstacleTo(shard.shardOf(send.getOwner()));
            if (obstacle != null) {
                return obstacle;
            }
        }
        mutations.make(owner, branch.getMutationsList());
        for (Send send : branch.getSendsList()) {
            int destination = shard.shardOf(send.getOwner());
            if (destination == shard.number()) {
                mutations.make(Arrival.parse(send.toByteArray()));
            } else {
                outbox.add(destination, send, nowMillis);
            }
        }
        Decision.Builder decided = Decision.newBuilder()
                .setResult(branch.getResult())
                .addAllFound(Reads.find(owner, branch.getReadsList()));
        if (branch.getAction() == Branch.Action.ABSTAIN) {
            return decided.build();
        }
        Decision decision = decided.setState(
                        branch.getAction() == Branch.Action.APPLY ? Decision.State.APPLIED : Decision.State.DECLINED)
                .setRequestId(transaction.getOnce().getRequestId())
                .build();
        if (transaction.hasOnce()) {
            keys.settle(owner, transaction.getOnce(), decision, nowMillis);
        }
        return decision;
    }
}

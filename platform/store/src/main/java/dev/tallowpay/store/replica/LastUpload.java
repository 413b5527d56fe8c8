package dev.tallowpay.store.replica;

import dev.tallowpay.raft.Raft;
import dev.tallowpay.rpc.Console;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.store.backup.BackupSource;
import dev.tallowpay.store.backup.ContinuousBackup;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Lets {@code down} wait until the archive can restore a group as it is now. Only a leader whose archive works takes time. Use on the loop. */
public final class LastUpload {
    public static final String COMMAND = "last-upload";

    /** Two rounds of the continuous backup. */
    public static final Duration LONGEST = Duration.ofSeconds(4);

    private static final Duration LOOK_EVERY = Duration.ofMillis(50);

    private final Raft raft;
    private final BackupSource replica;
    private final ContinuousBackup backup;
    private final Loop loop;

    LastUpload(Raft raft, BackupSource replica, ContinuousBackup backup, Loop loop) {
        this.raft = raft;
        this.replica = replica;
        this.backup = backup;
        this.loop = loop;
    }

    Console before(Console rest) {
        return words -> {
            if (!words.getFirst().equals(COMMAND)) {
                return rest.answer(words);
            }
            CompletableFuture<byte[]> over = new CompletableFuture<>();
            // A cut needs a later entry, and each round brings one.
            await(raft.commitIndex() + 1, loop.nanos() + LONGEST.toNanos(), over);
            return over;
        };
    }

    private void await(long index, long giveUpAt, CompletableFuture<byte[]> over) {
        if (replica.leadingTerm() != 0 && backup.lacks(index) && loop.nanos() - giveUpAt < 0) {
            loop.after(LOOK_EVERY, () -> await(index, giveUpAt, over));
        } else {
            over.complete(new byte[0]);
        }
    }
}

package dev.tallowpay.cluster.cut;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Directory;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/** Takes cuts until one has served its purpose, so that an election or a lost replica only costs time. */
final class Cuts {
    private static final int ATTEMPTS = 4;
    private static final Duration REST = Duration.ofSeconds(1);

    /** It doubles with each attempt, for slow disks. Only a command that dies makes settlement wait so long. */
    private static final Duration FIRST_LONGEST_HOLD = Duration.ofSeconds(2);

    interface Use<T> {
        T of(Cut cut) throws IOException;
    }

    private Cuts() {}

    /** Checkpoints come from the preferred replicas where those are fit. */
    static <T> T with(Cluster cluster, Set<String> preferred, Use<T> use) throws IOException {
        Set<String> failed = new HashSet<>();
        for (int attempt = 1; ; attempt++) {
            try {
                if (attempt > 1) {
                    // A growth may have listed another group meanwhile.
                    new Directory(cluster).refresh();
                }
                int shards = cluster.topology().shards();
                Groups groups = new Groups(cluster);
                try (Cut cut =
                        new Cut(cluster, Shards.each(shards, shard -> groups.source(shard, preferred, failed)))) {
                    cut.take(Shards.each(shards, groups::leader), FIRST_LONGEST_HOLD.multipliedBy(1L << (attempt - 1)));
                    groups.requireHistory(shards);
                    return use.of(cut);
                }
            } catch (IOException e) {
                if (attempt == ATTEMPTS) {
                    throw e;
                }
                if (e instanceof NodeFailure failure) {
                    failed.add(failure.node());
                }
                LockSupport.parkNanos(REST.toNanos() * attempt);
            }
        }
    }
}

package dev.tallowpay.store.replica;

import com.google.protobuf.ByteString;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.raft.InPlace;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.wire.Message;
import dev.tallowpay.store.backup.BackupLag;
import dev.tallowpay.store.digest.wire.StateReport;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;

/** What each replica of the group has lately said of its state and its build. Use on the loop. */
final class StateReports {
    /** One that is older may be of a state, or a build, that has been replaced. */
    private static final long FRESH_NANOS = Duration.ofSeconds(2).toNanos();

    private record Heard(StateReport report, long nanos) {}

    private final Peers peers;
    private final Clock clock;
    private final GroupClock groupClock;
    private final Raft raft;
    private final BackupLag backupLag;
    private final Map<Integer, Heard> heard = new HashMap<>();

    StateReports(Peers peers, Clock clock, GroupClock groupClock, Raft raft, BackupLag backupLag) {
        this.raft = raft;
        this.backupLag = backupLag;
        this.groupClock = groupClock;
        this.peers = peers;
        this.clock = clock;
    }

    void tell(StateReport own) {
        heard.put(peers.self(), new Heard(own, clock.nanos()));
        peers.sendToAll(Message.newBuilder()
                .setStateReport(own.toBuilder()
                        .setClockMs(groupClock.ownMillis())
                        .setClockStepMs(groupClock.ownPendingMillis())
                        .setBackupLagMs(backupLag.get().toMillis())
                        .setShippedIndex(backupLag.shippedIndex())
                        .build()
                        .toByteString())
                .build());
    }

    void hear(int from, ByteString report) {
        StateReport said = InPlace.parse(StateReport.parser(), report);
        heard.put(from, new Heard(said, clock.nanos()));
        groupClock.hear(from, said.getClockMs(), said.getClockStepMs());
        if (raft.following().equals(OptionalInt.of(from))) {
            backupLag.set(Duration.ofMillis(said.getBackupLagMs()));
            backupLag.setShippedIndex(said.hasShippedIndex() ? said.getShippedIndex() : raft.commitIndex());
        }
    }

    /** By replica, with this one's. */
    Map<Integer, StateReport> fresh() {
        heard.values().removeIf(each -> clock.nanos() - each.nanos() > FRESH_NANOS);
        Map<Integer, StateReport> reports = new HashMap<>();
        heard.forEach((replica, each) -> reports.put(replica, each.report()));
        return reports;
    }
}

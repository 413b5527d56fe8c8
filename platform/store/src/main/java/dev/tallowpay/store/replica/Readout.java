package dev.tallowpay.store.replica;

import dev.tallowpay.raft.Obstacle;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.log.FileLog;
import dev.tallowpay.store.backup.ContinuousBackup;
import dev.tallowpay.store.settlement.Agreement;
import dev.tallowpay.store.trust.Trust;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Gathers from a replica's parts what its probes, status and metrics say. Use it on the loop. */
record Readout(
        Peers peers,
        DiskAges ages,
        ContinuousBackup backup,
        FileLog log,
        Applier applier,
        Raft raft,
        Backlog backlog,
        Snapshots snapshots,
        LogRetention retention,
        Announcer announcer,
        Comparison comparison,
        Trust trust) {
    /** Only once the replica has rejoined, has its vote and takes entries is it safe to restart another of its shard. */
    boolean ready() {
        return raft.holdsVote()
                && !applier.progress().isOfEarlierFormat()
                && !snapshots.behindTheLog()
                && !applier.damaged()
                && !log.holdsDamage();
    }

    Map<String, Object> status() {
        Map<String, Object> facts = summary().toMap();
        facts.putAll(applier.status());
        addReach(facts);
        comparison.addTo(facts);
        addTrust(facts);
        if (backup.lag().compareTo(ContinuousBackup.USUAL_LAG) > 0) {
            facts.put("backup_behind_s", backup.lag().toSeconds());
        }
        if (ages.hasGoneBack()) {
            facts.put("old_disk", true);
        }
        return facts;
    }

    /** What tells whether the group would commit without another replica. */
    private void addReach(Map<String, Object> facts) {
        facts.put("stored", raft.storedIndex());
        List<Integer> heard = peers.answering();
        List<Integer> unheard = raft.membership().voters().stream()
                .filter(voter -> !heard.contains(voter))
                .toList();
        if (!unheard.isEmpty()) {
            facts.put("unheard", peers.names(unheard));
        }
    }

    private void addTrust(Map<String, Object> facts) {
        if (trust.belowWatermark()) {
            facts.put("below_watermark", true);
        }
        if (trust.lacksWatermark()) {
            facts.putIfAbsent(Agreement.HISTORY_LOST, "this group lacks writes that its replicas had applied");
        }
        trust.awaited()
                .map(witness -> switch (witness) {
                    case CONTROL_GROUP -> "the control group has confirmed its position";
                    case ARCHIVE -> "it has read the archive, or 'accept-loss' vouches that no disk is an old copy";
                    case OTHER_GROUPS -> "a ledger has reached the other groups";
                })
                .ifPresent(awaited -> facts.put("awaits_comparison", "it takes no new keys until " + awaited));
    }

    ReplicaStatus summary() {
        Applier.Progress progress = applier.progress();
        long applied = progress.applied().index();
        return new ReplicaStatus(
                raft.state(),
                raft.term(),
                raft.commitIndex(),
                applied,
                Math.max(0, raft.groupCommitIndex() - applied),
                backlog.requests(),
                log.bytes(),
                retention.diskFailing(),
                snapshots.fetching(),
                applier.damaged(),
                raft.obstacle().equals(Optional.of(Obstacle.STRANGER)),
                announcer.problem(),
                SeatStatus.of(raft, peers));
    }
}

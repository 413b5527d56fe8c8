package dev.tallowpay.store.replica;

import com.google.protobuf.ByteString;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.rpc.Console;
import dev.tallowpay.store.digest.Dispute;
import dev.tallowpay.store.digest.ScanSchedule;
import dev.tallowpay.store.digest.Verdict;
import dev.tallowpay.store.digest.wire.StateReport;
import dev.tallowpay.store.format.FormatGate;
import dev.tallowpay.store.format.KnownCommands;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Compares this replica's state and build with its peers'. It gives up a state that is outvoted and, as leader, asks for
 * scans and raises the format. Use on the loop.
 */
final class Comparison {
    /** Half a second. */
    private static final int STEP_TICKS = 10;

    /** The entries after one index and through another. */
    private record Stretch(long after, long through) {}

    private final Raft raft;
    private final Peers peers;
    private final Applier applier;
    private final Intake intake;
    private final FormatGate gate;
    private final Clock clock;
    private final StateReports reports;
    private final ScanSchedule schedule;

    private long ticks;
    private volatile long confirmedIndex;

    private final Dispute dispute;
    private final Arbitration arbitration;
    private int replacements;
    private boolean opposed;

    /** From the last agreement before the latest difference, until that had ended. */
    private volatile Stretch differed = new Stretch(0, 0);

    Comparison(
            Raft raft,
            Peers peers,
            Applier applier,
            Intake intake,
            FormatGate gate,
            StateReports reports,
            Arbitration arbitration,
            Clock clock,
            ReplicaMetrics metrics) {
        this.raft = raft;
        this.peers = peers;
        this.applier = applier;
        this.intake = intake;
        this.gate = gate;
        this.clock = clock;
        this.reports = reports;
        this.arbitration = arbitration;
        dispute = new Dispute(applier.dispute());
        schedule = new ScanSchedule(clock.nanos());
        metrics.watchComparison(
                () -> applier.progress().format(), () -> confirmedIndex, applier::wasOutvoted, this::disputed);
    }

    void hear(int from, ByteString report) {
        reports.hear(from, report);
    }

    /** @param resting it then reports half as often, which still keeps its reports fresh */
    void tick(boolean resting) {
        if (intake.canEndEarlierFormats() && gate.inForce() < KnownCommands.BASE_FORMAT) {
            intake.append(gate.endEarlierFormats());
        }
        // The first goes at once, so that a new leader has the clocks of the others.
        if (!raft.admitted() || ticks++ % (resting ? 2 * STEP_TICKS : STEP_TICKS) != 0) {
            return;
        }
        int latest = applier.replacements();
        reports.tell(applier.report().toBuilder().setNewestFormat(gate.newest()).build());
        Map<Integer, StateReport> fresh = reports.fresh();
        act(Verdict.of(peers.self(), fresh, raft.membership().voters()), latest);
        boolean due = schedule.due(clock.nanos(), intake.open(), fresh.values())
                || (disputed() && intake.open() && schedule.dueToSettle(clock.nanos(), fresh.values()));
        if (due && intake.canAppend()) {
            intake.append(gate.newBatch().setDigest(true));
        }
    }

    /** @param ofState what {@link Applier#replacements} gave before the verdict's reports were taken */
    private void act(Verdict verdict, int ofState) {
        if (opposed && !verdict.opposed()) {
            differed = new Stretch(confirmedIndex, applier.progress().applied().index());
        }
        opposed = verdict.opposed();
        confirmedIndex = Math.max(confirmedIndex, verdict.confirmedIndex());
        verdict.outvoted().ifPresent(applier::outvote);
        dispute.follow(verdict, ofState != replacements || applier.isOutvoted());
        replacements = ofState;
        applier.noteCompared(ofState, dispute.about(), verdict.confirmedIndex() > 0);
        dispute.about()
                .ifPresentOrElse(
                        open -> arbitration.pursue(
                                clock.nanos(), confirmedIndex > 0 ? confirmedIndex : open.getIndex()),
                        () -> arbitration.rest(clock.nanos()));
    }

    /** For any thread. False until a checkpoint that is taken now would be later. */
    boolean mayHaveBeenWrongAt(long index) {
        Stretch latest = differed;
        return index > latest.after()
                && index <= latest.through()
                && applier.progress().applied().index() > latest.through();
    }

    boolean disputed() {
        return dispute.about().isPresent();
    }

    void addTo(Map<String, Object> facts) {
        facts.put("format", applier.progress().format());
        facts.put("compared", confirmedIndex);
        if (applier.wasOutvoted()) {
            facts.put("outvoted", true);
        }
        dispute.about().ifPresent(digest -> facts.put("disputed", Verdict.describe(digest)));
    }

    /** A leader takes {@code compare}, which begins a scan. The status shows when it is done. */
    Console before(Console rest) {
        return words -> {
            if (!words.equals(List.of("compare"))) {
                return rest.answer(words);
            }
            if (!intake.canAppend()) {
                throw new IllegalArgumentException("this replica does not lead, or has no room");
            }
            schedule.asked(clock.nanos());
            intake.append(gate.newBatch().setDigest(true));
            return CompletableFuture.completedFuture(new byte[0]);
        };
    }

    /** For a leader that has room. Throws {@link IllegalArgumentException} unless every replica knows the format. */
    void raiseFormat(int format) {
        intake.append(gate.raiseTo(format, newestFormats()));
    }

    /** A learner must read the log too. */
    private Map<String, Integer> newestFormats() {
        Map<Integer, StateReport> fresh = reports.fresh();
        Map<String, Integer> formats = new HashMap<>();
        Stream.concat(raft.membership().members().stream(), peers.others().stream())
                .filter(replica -> replica != peers.self())
                .forEach(replica -> formats.merge(
                        peers.names(List.of(replica)).getFirst(),
                        fresh.getOrDefault(replica, StateReport.getDefaultInstance())
                                .getNewestFormat(),
                        Math::min));
        return formats;
    }
}

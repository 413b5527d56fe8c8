package dev.tallowpay.cluster.cut;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.remote.Consoles;
import dev.tallowpay.rpc.ConsoleClient;
import dev.tallowpay.store.backup.TailFinding;
import dev.tallowpay.store.backup.TailFinding.Kind;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Takes a group that has lost history to the end of its log in the archive, so that only what lies beyond is left to give up.
 * It may be interrupted and repeated. See journal/catching-up-from-the-archive.md.
 */
final class GroupCatchUp {
    static final String HALTED = "halted";

    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final Consoles consoles;
    private final AbandonedWrites abandoned;
    private final Groups groups;
    private final int group;
    private final boolean giveUp;
    private final Consumer<String> report;
    private final Map<Slot, TailFinding> findings = new ConcurrentHashMap<>();

    GroupCatchUp(
            Cluster cluster, Groups groups, int group, boolean giveUp, OrderNames orders, Consumer<String> report) {
        consoles = new Consoles(cluster);
        abandoned = new AbandonedWrites(cluster, group, orders, report);
        this.groups = groups;
        this.group = group;
        this.giveUp = giveUp;
        this.report = report;
    }

    /** Returns whether the replicas have started again. */
    boolean run() throws IOException {
        boolean begun = groups.has(group, HALTED);
        if (begun && groups.serves(group) && !groups.says(group, "history_lost")) {
            tell(groups.replicasOf(group), "resume");
            return true;
        }
        Optional<NodeFailure> failure = Consoles.each(groups.replicasOf(group), this::prepare).stream()
                .flatMap(Optional::stream)
                .findFirst();
        if (failure.isPresent() && (begun || !isWholeSoFar())) {
            doWithout(failure.get());
            if (!begun) {
                listAbandoned();
                return false;
            }
        }
        findings.values().stream()
                .map(TailFinding::damage)
                .filter(damage -> !damage.isEmpty())
                .distinct()
                .forEach(damage -> report.accept("Giving up what cannot be read: " + damage + "."));
        Optional<Instant> rival = end(Kind.FORKED);
        if (rival.isPresent() && !begun) {
            listAbandoned();
            giveUpRival(rival.get());
            return false;
        }
        Optional<Instant> unfit = end(Kind.OUTGROWN);
        if (unfit.isPresent() && !begun) {
            listAbandoned();
            giveUpUnfit(unfit.get());
            return false;
        }
        if (!begun && end(Kind.BEHIND).isEmpty()) {
            report.accept("The archive has no write that store group %s lacks.".formatted(group)
                    + end(Kind.WHOLE)
                            .map(" Its log there ends at %s."::formatted)
                            .orElse(""));
            listAbandoned();
            return false;
        }
        end(Kind.BEHIND)
                .ifPresent(end -> report.accept(
                        "Store group %s gets its writes up to %s back from the archive.".formatted(group, end)));
        tell(findings.keySet(), "halt");
        tell(findings.keySet(), "resume");
        return true;
    }

    /** If a replica has seen more in the archive than it has itself, nothing is given up without the list. */
    void listAbandoned() throws IOException {
        try {
            abandoned.list();
        } catch (IOException e) {
            if (findings.values().stream()
                    .anyMatch(finding ->
                            finding.kind() != Kind.WHOLE || !finding.damage().isEmpty())) {
                throw new IOException(
                        "nothing is given up, since the writes that store group %s would abandon cannot be listed: %s"
                                .formatted(group, e.getMessage()),
                        e);
            }
            report.accept("The archive could not be searched for abandoned writes: " + e.getMessage() + ".");
        }
    }

    private void tell(Collection<Slot> replicas, String step) throws NodeFailure {
        for (Slot replica : replicas) {
            ask(replica, step);
        }
    }

    private boolean isWholeSoFar() {
        return end(Kind.WHOLE).isPresent()
                && findings.values().stream().allMatch(finding -> finding.kind() == Kind.WHOLE);
    }

    private Optional<Instant> end(Kind kind) {
        return findings.values().stream()
                .filter(finding -> finding.kind() == kind && finding.endMs() > 0)
                .map(finding -> Instant.ofEpochMilli(finding.endMs()))
                .max(Comparator.naturalOrder());
    }

    private void doWithout(NodeFailure failure) throws IOException {
        if (!giveUp) {
            throw new IOException(
                    "lost slots stay closed until every replica of store group %s has read the archive (%s). Mend that, or add --give-up to do without it"
                            .formatted(group, failure.getMessage()),
                    failure);
        }
        report.accept("Giving up what cannot be read: " + failure.getMessage() + ".");
    }

    private void giveUpRival(Instant end) throws IOException {
        if (!giveUp) {
            throw new IOException(
                    "the archive has lost history of store group %s up to %s, but the group has since taken other writes, and only one of the two can go on. To keep the archive's, restore to a time before that. To keep the group's, add --give-up"
                            .formatted(group, end));
        }
        reportGivenUp(end);
    }

    private void giveUpUnfit(Instant end) throws IOException {
        if (!giveUp) {
            throw new IOException(
                    "the archive has lost history of store group %s up to %s, but by then a store group had been added or removed, or a token key retired, and this cluster does not know of that. If its control group is down, start it. Otherwise, to keep that history, run 'down', and 'restore' the archive. To go on without it, add --give-up"
                            .formatted(group, end));
        }
        reportGivenUp(end);
    }

    private void reportGivenUp(Instant end) {
        report.accept(
                "Giving up the lost history of store group %s, which the archive has up to %s.".formatted(group, end));
    }

    private Optional<NodeFailure> prepare(Slot replica) {
        try {
            byte[] answer;
            do {
                answer = ask(replica, giveUp ? "prepare-readable" : "prepare");
            } while (answer.length == 0);
            findings.put(replica, TailFinding.parse(answer));
            return Optional.empty();
        } catch (NodeFailure e) {
            return Optional.of(e);
        }
    }

    private byte[] ask(Slot replica, String step) throws NodeFailure {
        try (ConsoleClient console = consoles.connect(replica, PATIENCE)) {
            return console.ask("catch-up", step);
        } catch (IOException e) {
            throw new NodeFailure(replica, e);
        }
    }
}

package dev.tallowpay.cluster.cut;

import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.control.wire.Origin;
import dev.tallowpay.store.backup.ArchivedCluster;
import dev.tallowpay.store.backup.ArchivedCut;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Which of an archive's cuts a restore takes. Where that is not plain, or loses more than usual, the operator must say. */
record CutChoice(String cluster, ArchivedCut cut, Instant lastHeard) {
    /** Well beyond what an election or a change of shape takes. */
    private static final Duration MOST_SHORTFALL = Duration.ofSeconds(30);

    private record Source(String cluster, Instant cut) {
        static Source of(Origin origin) {
            return new Source(
                    HexFormat.of().toHexDigits(origin.getCluster()), Instant.ofEpochMilli(origin.getTimeMs()));
        }
    }

    private record Life(ArchivedCluster cluster, Instant start, Instant end, Optional<Source> source) {
        static Life of(ArchivedCluster cluster) throws IOException {
            Instant end = Collections.max(cluster.ends().values());
            return new Life(
                    cluster, cluster.start().orElse(end), end, cluster.origin().map(Source::of));
        }

        Instant until(Optional<Instant> to) {
            return to.filter(end::isAfter).orElse(end);
        }

        String describe() {
            return "%n  --cluster %s  from %s to %s".formatted(cluster.id(), start, end)
                    + source.map(from -> ", restored from %s as of %s".formatted(from.cluster(), from.cut()))
                            .orElse("");
        }
    }

    static CutChoice in(ObjectStore store, Optional<String> named, Optional<Instant> to) throws IOException {
        Life life = choose(store, named, to);
        Instant wanted = to.orElse(life.end());
        String ends = life.cluster().ends().entrySet().stream()
                .map(end -> "group " + end.getKey()
                        + (end.getValue().equals(Instant.EPOCH) ? " has none" : " at " + end.getValue()))
                .collect(Collectors.joining(", "));
        ArchivedCut cut = life.cluster()
                .fullestCut(life.until(to))
                .orElseThrow(() -> new IOException(
                        "the archive has no cut of cluster %s up to %s: a store group lacks a base checkpoint or its log"
                                .formatted(life.cluster().id(), wanted)));
        if (cut.time().plus(MOST_SHORTFALL).isBefore(wanted)) {
            throw new IOException(
                    "the archive's last cut before %s is that of %s; to take it, give --to %s. The groups' logs end: %s"
                            .formatted(wanted, cut.time(), cut.time(), ends));
        }
        return new CutChoice(life.cluster().id(), cut, life.end());
    }

    /** The last of those that had begun, provided that it has all that could be restored of the others. */
    private static Life choose(ObjectStore store, Optional<String> named, Optional<Instant> to) throws IOException {
        List<Life> all = new ArrayList<>();
        for (ArchivedCluster cluster : ArchivedCluster.allIn(store)) {
            if (named.map(cluster.id()::equalsIgnoreCase).orElse(true)) {
                all.add(Life.of(cluster));
            }
        }
        if (all.isEmpty()) {
            throw new InputException("the archive holds no continuous backup"
                    + named.map(id -> " of cluster " + id).orElse(""));
        }
        all.sort(Comparator.comparing(Life::start));
        String described = all.stream().map(Life::describe).collect(Collectors.joining());
        List<Life> begun = all.stream()
                .filter(life -> to.filter(life.start()::isAfter).isEmpty())
                .toList();
        if (begun.isEmpty()) {
            throw new InputException("the archive does not go back so far; it has:" + described);
        }
        Life last = begun.getLast();
        Instant from = to.filter(last.end()::isAfter).orElse(last.start());
        if (begun.stream().anyMatch(other -> !other.equals(last) && other.end().isAfter(from))) {
            throw new InputException("several clusters wrote to this archive at once; choose one:" + described);
        }
        if (begun.size() > 1 && last.cluster().timeOfCut(last.until(to)).isEmpty()) {
            throw new InputException(
                    "the latest cluster, %s, has no cut. To do without its writes, choose an earlier one:%s"
                            .formatted(last.cluster().id(), described));
        }
        Map<String, Instant> inherited = inheritedBy(last, all);
        for (Life other : begun.subList(0, begun.size() - 1)) {
            Instant kept = inherited.getOrDefault(other.cluster().id(), Instant.MIN);
            if (other.cluster()
                    .timeOfCut(other.until(to))
                    .filter(kept::isBefore)
                    .isPresent()) {
                throw new InputException(
                        "the latest cluster, %s, may lack payments that the archive has of %s; choose one:%s"
                                .formatted(last.cluster().id(), other.cluster().id(), described));
            }
        }
        return last;
    }

    /** For each cluster that this one descends from, the time up to which it has that one's writes. */
    private static Map<String, Instant> inheritedBy(Life heir, List<Life> all) {
        Map<String, Source> sources = new HashMap<>();
        all.forEach(life ->
                life.source().ifPresent(source -> sources.put(life.cluster().id(), source)));
        Map<String, Instant> inherited = new HashMap<>();
        for (Source source = sources.remove(heir.cluster().id());
                source != null;
                source = sources.remove(source.cluster())) {
            inherited.put(source.cluster(), source.cut());
        }
        return inherited;
    }
}

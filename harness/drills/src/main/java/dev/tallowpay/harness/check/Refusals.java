package dev.tallowpay.harness.check;

import static java.util.stream.Collectors.joining;

import dev.tallowpay.harness.check.Faults.Spell;
import dev.tallowpay.harness.history.Attempt;
import dev.tallowpay.harness.history.Entry;
import dev.tallowpay.harness.history.HistoryReader;
import dev.tallowpay.harness.history.HistoryText;
import dev.tallowpay.harness.history.HistoryWriter.Section;
import dev.tallowpay.harness.history.LoadLog;
import dev.tallowpay.harness.history.Names;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The refusals of the attempts that were under way at any time from a fault's start until recovery. */
final class Refusals {
    private static final long LIMIT_US = 100_000;
    private static final int SHARES_SHOWN = 6;

    /** An attempt that is refused after this share of its deadline has expired. */
    private static final double EXPIRED_SHARE = 0.9;

    private final Spell fault;
    private final long toUs;
    private final StoreGroups groups;

    /** Null if the fault can have held up any owner. */
    private final @Nullable List<Integer> faultyGroups;

    private final Latencies latencies = new Latencies();
    private final Map<String, Map<String, Long>> slowBy = new LinkedHashMap<>();
    private long expiredWaiters;
    private long slow;
    private long slowWithoutStalls;
    private long slowestUs;
    private List<String> slowest = List.of();

    Refusals(RunRecord run, Spell fault, long toUs) {
        this.fault = fault;
        this.toUs = toUs;
        groups = new StoreGroups(run);
        faultyGroups = run.faults().moveOwners() ? null : fault.storeGroups();
    }

    /** Takes a pass of its own, because when recovery came is known only after the first. */
    static void gather(RunRecord run, Delays delays, List<Refusals> periods) throws IOException {
        Parallel.forEach(
                periods.isEmpty() ? List.of() : run.files(Section.REQUESTS, Section.PRICES),
                file -> HistoryReader.read(file.path(), entry -> {
                    Story story = new Story(entry.getRequest(), file.log());
                    for (Attempt attempt : story.request.getAttemptsList()) {
                        if (story.request.getCounted() && story.refusal(attempt)) {
                            for (Refusals period : periods) {
                                if (story.leftUs(attempt) <= period.toUs
                                        && story.endedUs(attempt) >= period.fault.startUs()) {
                                    period.add(story, attempt, delays, file.log());
                                }
                            }
                        }
                    }
                }));
    }

    private synchronized void add(Story story, Attempt attempt, Delays delays, LoadLog log) {
        long latencyUs = delays.refusalLatencyUs(story, attempt);
        if (latencyUs > LIMIT_US && expiredInLongFault(story, attempt)) {
            expiredWaiters++;
            return;
        }
        latencies.add(latencyUs);
        if (latencyUs <= LIMIT_US) {
            return;
        }
        slow++;
        long stalledUs = delays.owedUs(story, story.plannedUs(attempt)) + delays.unreadUs(story, attempt);
        slowWithoutStalls += latencyUs - stalledUs > LIMIT_US ? 1 : 0;
        countSlow("cause", attempt.getProblem().isEmpty() ? "none given" : attempt.getProblem());
        countSlow("status", Integer.toString(attempt.getStatus()));
        countSlow("gateway", "gateway-" + attempt.getGateway());
        countSlow("second of sending", Math.floorDiv(story.leftUs(attempt), 1_000_000) + " s");
        countSlow("latency", latencyUs <= 200_000 ? "up to 0.2 s" : latencyUs <= 1_000_000 ? "0.2 to 1 s" : "over 1 s");
        if (latencyUs > slowestUs) {
            slowestUs = latencyUs;
            slowest = new HistoryText(log)
                    .lines(Entry.newBuilder().setRequest(story.request).build());
        }
    }

    /** Whether it began to wait while the fault could still have been a short one, and waited its deadline out. */
    private boolean expiredInLongFault(Story story, Attempt attempt) {
        return fault.isLong()
                && onTheFaultyPath(story, attempt)
                && story.leftUs(attempt) < fault.startUs() + Faults.SHORT_US
                && attempt.getTookUs() >= EXPIRED_SHARE * attempt.getBudgetMs() * 1_000;
    }

    private boolean onTheFaultyPath(Story story, Attempt attempt) {
        if (fault.gateways().size() == fault.nodes().size()) {
            return fault.gateways().contains(attempt.getGateway());
        }
        return faultyGroups == null
                || IntStream.of(story.request.getShopper(), story.request.getCounterpart())
                        .filter(owner -> owner != Names.NOBODY)
                        .mapToObj(groups::of)
                        .anyMatch(faultyGroups::contains);
    }

    long expiredWaiters() {
        return expiredWaiters;
    }

    private void countSlow(String by, String value) {
        slowBy.computeIfAbsent(by, _ -> new HashMap<>()).merge(value, 1L, Long::sum);
    }

    double p99Ms() {
        return latencies.percentileMs(99);
    }

    /** Whether the p99 is over the limit. It is counted, because the histogram rounds up. */
    boolean tooSlow() {
        return 100 * slow > latencies.count();
    }

    /** Whether it is so even if every stall of the generator is taken out. */
    boolean tooSlowWithoutStalls() {
        return 100 * slowWithoutStalls > latencies.count();
    }

    /** How the slow ones divide, and the history of the slowest, in several lines. */
    String diagnosis() {
        List<String> lines = new ArrayList<>();
        lines.add(String.format(
                Locale.ROOT,
                "the p99 of refusals was %.1f ms; %,d of %,d took over 100 ms",
                p99Ms(),
                slow,
                latencies.count()));
        slowBy.forEach((by, counts) -> lines.add("  by " + by + ": " + largest(counts)));
        if (slowWithoutStalls < slow) {
            lines.add(
                    String.format(Locale.ROOT, "  stalls of the generator can explain %,d", slow - slowWithoutStalls));
        }
        lines.addAll(slowest);
        return String.join("\n", lines);
    }

    private String largest(Map<String, Long> counts) {
        return counts.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed().thenComparing(Map.Entry.comparingByKey()))
                .limit(SHARES_SHOWN)
                .map(count -> String.format(Locale.ROOT, "%s %.0f%%", count.getKey(), 100.0 * count.getValue() / slow))
                .collect(joining(", "));
    }
}

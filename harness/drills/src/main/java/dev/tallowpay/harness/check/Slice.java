package dev.tallowpay.harness.check;

import dev.tallowpay.harness.history.Attempt;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.Names;
import dev.tallowpay.harness.history.Said;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What became of some of the counted requests, chosen by who made them and when they began. */
final class Slice {
    record Window(long fromUs, long toUs) {}

    /** Null, or an empty set, chooses all. A request is in {@code storeGroups} if both its parties are. */
    record Choice(
            List<Window> windows,
            Set<Kind> kinds,
            @Nullable String stream,
            @Nullable String population,
            Set<Integer> storeGroups,
            @Nullable Boolean hotMerchant) {
        static Choice of(long fromUs, long toUs, Kind... kinds) {
            return new Choice(List.of(new Window(fromUs, toUs)), Set.of(kinds), null, null, Set.of(), null);
        }

        Choice from(String onlyPopulation) {
            return new Choice(windows, kinds, stream, onlyPopulation, storeGroups, hotMerchant);
        }

        double seconds() {
            return windows.stream()
                            .mapToLong(window -> Math.max(0, window.toUs() - window.fromUs()))
                            .sum()
                    / 1e6;
        }

        boolean takes(Story story, StoreGroups groups) {
            for (Window window : windows) {
                if (story.plannedUs >= window.fromUs() && story.plannedUs < window.toUs()) {
                    return (kinds.isEmpty() || kinds.contains(story.kind))
                            && (stream == null || stream.equals(story.stream.name()))
                            && (population == null || population.equals(story.stream.population()))
                            && (hotMerchant == null
                                    || hotMerchant == (story.request.getCounterpart() == Names.merchant(0)))
                            && (storeGroups.isEmpty()
                                    || (storeGroups.contains(groups.of(story.request.getShopper()))
                                            && storeGroups.contains(groups.of(story.request.getCounterpart()))));
                }
            }
            return false;
        }
    }

    final Choice choice;
    final Latencies good = new Latencies();
    final Latencies refusals = new Latencies();
    final Latencies finishing = new Latencies();
    final Latencies waits = new Latencies();
    long requests;
    long goodAtOnce;
    long goodInPatience;
    long finished;
    long writes;
    long applied;
    long attempts;
    long writeAttempts;
    long writeAttemptsInDoubt;
    long timeouts;

    private final StoreGroups groups;

    Slice(Choice choice, StoreGroups groups) {
        this.groups = groups;
        this.choice = choice;
    }

    void add(Story story, Result result, Delays delays) {
        if (!choice.takes(story, groups)) {
            return;
        }
        requests++;
        attempts += story.request.getAttemptsCount();
        if (story.kind.write()) {
            writes++;
            applied += story.fate == Said.APPLIED ? 1 : 0;
            writeAttempts += story.request.getAttemptsCount();
        }
        for (Attempt attempt : story.request.getAttemptsList()) {
            writeAttemptsInDoubt += story.inDoubt(attempt) ? 1 : 0;
            timeouts += story.timeout(attempt) ? 1 : 0;
            if (story.refusal(attempt)) {
                refusals.add(delays.refusalLatencyUs(story, attempt));
            }
        }
        waits.add(result.waitUs());
        finished += result.finished() ? 1 : 0;
        Attempt goodAnswer = result.good();
        if (goodAnswer != null) {
            long tookUs = story.tookUs(goodAnswer);
            good.add(Story.latencyUs(goodAnswer));
            finishing.add(tookUs);
            goodAtOnce += story.isFirstTry(goodAnswer) ? 1 : 0;
            goodInPatience += tookUs <= story.patienceUs() ? 1 : 0;
        }
    }

    void add(Slice other) {
        good.add(other.good);
        refusals.add(other.refusals);
        finishing.add(other.finishing);
        waits.add(other.waits);
        requests += other.requests;
        goodAtOnce += other.goodAtOnce;
        goodInPatience += other.goodInPatience;
        finished += other.finished;
        writes += other.writes;
        applied += other.applied;
        attempts += other.attempts;
        writeAttempts += other.writeAttempts;
        writeAttemptsInDoubt += other.writeAttemptsInDoubt;
        timeouts += other.timeouts;
    }

    /** Null without requests. */
    @Nullable
    Double waitS(double percent) {
        return requests == 0 ? null : waits.percentileMs(percent) / 1e3;
    }

    /** Null if there is nothing to take a share of. */
    static @Nullable Double share(long some, long all) {
        return all == 0 ? null : (double) some / all;
    }
}

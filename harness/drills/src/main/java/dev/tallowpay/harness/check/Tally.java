package dev.tallowpay.harness.check;

import dev.tallowpay.harness.check.Slice.Choice;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The counts that one pass over some history files gathers. Each thread has its own; they are added up. */
final class Tally {
    final Timeline timeline;
    final Cohorts cohorts;
    long entries;
    long requests;
    long acknowledgedWrites;
    long refusedWriteAttempts;
    long accountsAudited;
    long keysClosed;
    long slowestCloseUs;

    private final Delays delays;
    private final Slice[] slices;
    private final Map<Choice, Slice> byChoice = new HashMap<>();

    Tally(RunRecord run, Delays delays, List<Choice> choices) {
        timeline = new Timeline(run, delays);
        StoreGroups groups = new StoreGroups(run);
        cohorts = new Cohorts(timeline.steps, groups);
        this.delays = delays;
        slices = choices.stream()
                .distinct()
                .map(choice -> new Slice(choice, groups))
                .toArray(Slice[]::new);
        for (Slice slice : slices) {
            byChoice.put(slice.choice, slice);
        }
    }

    void count(Story story, boolean correct) {
        Result result = Result.of(story, correct);
        timeline.add(story, result);
        cohorts.add(story, result);
        for (Slice slice : slices) {
            slice.add(story, result, delays);
        }
    }

    void add(Tally other) {
        timeline.add(other.timeline);
        cohorts.add(other.cohorts);
        for (int i = 0; i < slices.length; i++) {
            slices[i].add(other.slices[i]);
        }
        entries += other.entries;
        requests += other.requests;
        acknowledgedWrites += other.acknowledgedWrites;
        refusedWriteAttempts += other.refusedWriteAttempts;
        accountsAudited += other.accountsAudited;
        keysClosed += other.keysClosed;
        slowestCloseUs = Math.max(slowestCloseUs, other.slowestCloseUs);
    }

    /** The choice must be one of those that the tally was made with. */
    Slice slice(Choice choice) {
        return Objects.requireNonNull(byChoice.get(choice));
    }
}

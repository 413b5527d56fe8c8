package dev.tallowpay.gateway.health;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.overload.admission.AdmissionController;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides which gateways are unfit. Each gateway has one, and all hear the same reports, so they agree without a vote.
 * A gateway is judged against the others, so trouble that all share moves nobody. See journal/sick-machines.md.
 */
final class Jury {
    private static final long UNHEARD_NANOS = Duration.ofMillis(600).toNanos();
    private static final long UNHEARD_IDLE_NANOS = 3 * AdmissionController.IDLE_PERIOD.toNanos();

    /** After a longer gap between reviews, the others' reports may still lie in our sockets. */
    private static final long OWN_PAUSE_NANOS = UNHEARD_NANOS / 2;

    /** Both must be exceeded. A gateway that is already unfit must get under half of each. */
    private static final int SLOW_FACTOR = 3;

    private static final int SLOW_MARGIN_MICROS = 2_000;

    /** Trouble that comes with the callers goes with them. So each relapse within this time doubles the recovery. */
    private static final long RELAPSE_NANOS = Duration.ofMinutes(1).toNanos();

    private static final int MOST_DOUBLINGS = 4;

    private static final class Case {
        Vitals vitals = Vitals.UNSAID;
        boolean idle;
        long heardAt;

        /** What the last review saw, and since when it has seen some ailment, or none. */
        @Nullable
        Ailment sign;

        long signSince;

        @Nullable
        Ailment verdict;

        long clearedAt;
        int doublings;

        Case(long now) {
            heardAt = now;
            signSince = now;
            clearedAt = now - RELAPSE_NANOS;
        }

        boolean heard(long now) {
            return now - heardAt <= (idle ? UNHEARD_IDLE_NANOS : UNHEARD_NANOS);
        }

        /** Whether it is unfit, and still of more use than a gateway with that ailment. */
        boolean yieldsTo(Ailment other) {
            return verdict != null && (verdict.compareTo(other) > 0 || (other == Ailment.UNHEARD && sign == null));
        }

        void clear(long now) {
            verdict = null;
            clearedAt = now;
        }
    }

    private final int self;
    private final List<Case> cases = new ArrayList<>();
    private long reviewedAt;
    private long awakeSince;
    private boolean allWell;

    Jury(int self, long now) {
        this.self = self;
        this.reviewedAt = now;
        this.awakeSince = now;
    }

    void resize(int gateways, long now) {
        while (cases.size() < gateways) {
            cases.add(new Case(now));
        }
        cases.subList(gateways, cases.size()).clear();
    }

    /** Takes this gateway's own report too. */
    void hear(int gateway, Vitals vitals, boolean idle, long now) {
        if (gateway >= 0 && gateway < cases.size()) {
            Case heard = cases.get(gateway);
            heard.vitals = vitals;
            heard.idle = idle;
            heard.heardAt = now;
        }
    }

    /** Whether the last review found no sign of any ailment, and no verdict stands. */
    boolean allWell() {
        return allWell;
    }

    /** In place of a review, if {@link #allWell}, all are idle, and none has been heard since the last or is overdue. */
    void skipReview(long now) {
        reviewedAt = now;
    }

    /** The unfit gateways, by index. */
    Map<Integer, Ailment> review(long now) {
        awakeSince = now - reviewedAt > OWN_PAUSE_NANOS ? now : awakeSince;
        reviewedAt = now;
        List<Vitals> heard = cases.stream()
                .filter(each -> each.heard(now))
                .map(each -> each.vitals)
                .toList();
        int[] late = heard.stream()
                .mapToInt(Vitals::lateMicros)
                .filter(micros -> micros > 0)
                .sorted()
                .toArray();
        long slowOver = late.length < 3 ? Long.MAX_VALUE : SLOW_FACTOR * late[late.length / 2] + SLOW_MARGIN_MICROS;
        boolean mostAreServed = 2 * heard.stream().filter(Vitals::served).count() > cases.size();
        for (Case each : cases) {
            observe(each, signOf(each, slowOver, mostAreServed, now), now);
        }
        convict(now);
        allWell = cases.stream().allMatch(each -> each.sign == null && each.verdict == null);
        Map<Integer, Ailment> unfit = new HashMap<>();
        for (int gateway = 0; gateway < cases.size(); gateway++) {
            Ailment verdict = cases.get(gateway).verdict;
            if (verdict != null) {
                unfit.put(gateway, verdict);
            }
        }
        boolean isolated = 2 * heard.size() < cases.size() && now - awakeSince > UNHEARD_NANOS;
        if (isolated && self < cases.size() && cases.get(self).vitals.stuck()) {
            // The others have found it unheard. A balancer asks only itself.
            unfit.putIfAbsent(self, Ailment.STUCK);
        }
        return unfit;
    }

    private @Nullable Ailment signOf(Case each, long slowOver, boolean mostAreServed, long now) {
        if (each.vitals.drained()) {
            return Ailment.DRAINED;
        }
        if (!each.heard(now)) {
            return each.verdict != null || now - awakeSince > UNHEARD_NANOS ? Ailment.UNHEARD : null;
        }
        if (each.vitals.stuck() && mostAreServed) {
            return Ailment.STUCK;
        }
        return each.vitals.lateMicros() > (each.verdict == null ? slowOver : slowOver / 2) ? Ailment.SLOW : null;
    }

    private static void observe(Case each, @Nullable Ailment sign, long now) {
        each.signSince = (sign == null) == (each.sign == null) ? each.signSince : now;
        each.sign = sign;
        if (each.verdict != null && sign != null) {
            each.verdict = sign;
        } else if (each.verdict != null && now - each.signSince >= each.verdict.recoveryNanos << each.doublings) {
            each.clear(now);
        }
    }

    /**
     * A third at most. For the unheard that is rounded up, so that it covers a zone. If more than that are, this gateway may
     * be the one that is cut off. A graver case takes the place of the mildest.
     */
    private void convict(long now) {
        int all = cases.size();
        long unheard = cases.stream().filter(each -> !each.heard(now)).count();
        int zone = Math.min(Math.ceilDiv(all, 3), (all - 1) / 2);
        if (unheard > zone) {
            // The reports of a cut do not stop at one instant.
            cases.stream().filter(each -> each.verdict == Ailment.UNHEARD).forEach(each -> each.verdict = null);
        }
        long unfit = cases.stream().filter(each -> each.verdict != null).count();
        List<Case> due = cases.stream()
                .filter(each ->
                        each.verdict == null && each.sign != null && now - each.signSince >= each.sign.onsetNanos)
                .sorted(Comparator.comparing((Case each) -> requireNonNull(each.sign))
                        .thenComparingInt(each -> -each.vitals.lateMicros()))
                .toList();
        for (Case each : due) {
            Ailment sign = requireNonNull(each.sign);
            boolean room = unheard <= zone && unfit < (sign == Ailment.UNHEARD ? zone : all / 3);
            boolean adds = room || sign == Ailment.DRAINED;
            if (adds || (unheard <= zone && clearMildestFor(sign, now))) {
                each.verdict = sign;
                each.doublings =
                        now - each.clearedAt < RELAPSE_NANOS ? Math.min(each.doublings + 1, MOST_DOUBLINGS) : 0;
                unfit += adds ? 1 : 0;
            }
        }
    }

    private boolean clearMildestFor(Ailment graver, long now) {
        Optional<Case> mildest = cases.stream()
                .filter(each -> each.yieldsTo(graver))
                .max(Comparator.comparing((Case each) -> each.sign, Comparator.nullsLast(Comparator.naturalOrder()))
                        .thenComparingInt(each -> -each.vitals.lateMicros()));
        mildest.ifPresent(each -> each.clear(now));
        return mildest.isPresent();
    }
}

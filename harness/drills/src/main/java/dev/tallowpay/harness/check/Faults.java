package dev.tallowpay.harness.check;

import dev.tallowpay.harness.faults.FaultKind;
import dev.tallowpay.harness.history.DrillLog;
import dev.tallowpay.harness.history.DrillLog.ClientLink;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every machine's spells of faults on one timeline, in order of their starts. */
record Faults(List<Spell> spells) {
    static final long FOREVER = Long.MAX_VALUE;

    /** The promise of recovery is for faults up to this long. */
    static final long SHORT_US = 10_000_000;

    /** Undoing a fault takes a moment, which does not make a short one long. */
    private static final long UNDOING_US = 1_000_000;

    /** These slow a way to the store down, and never close it. */
    private static final Set<String> LEAVE_THE_STORE_IN_REACH = Stream.of(
                    FaultKind.CLOCK_STEP, FaultKind.CPU_STARVATION, FaultKind.SLOW_SYNC, FaultKind.DELAY)
            .map(FaultKind::label)
            .collect(Collectors.toSet());

    /** As a {@link DrillLog.Fault}; a permanent one ends at {@link #FOREVER}. */
    record Spell(
            String id,
            String kind,
            List<String> nodes,
            long startUs,
            long endUs,
            List<Integer> gateways,
            @Nullable List<Integer> storeGroups,
            double silentShare,
            ClientLink clientLink) {
        boolean covers(long atUs) {
            return atUs >= startUs && atUs < endUs;
        }

        boolean isLong() {
            return endUs > startUs + SHORT_US + UNDOING_US;
        }

        /** From when the system is expected to recover: what is lost for good has to be done without. */
        long overUs() {
            return endUs == FOREVER ? startUs : endUs;
        }

        private Spell with(Spell later) {
            return new Spell(
                    id,
                    kind,
                    union(nodes, later.nodes),
                    startUs,
                    Math.max(endUs, later.endUs),
                    union(gateways, later.gateways),
                    storeGroups == null || later.storeGroups == null ? null : union(storeGroups, later.storeGroups),
                    silentShare,
                    clientLink);
        }

        private static <T> List<T> union(List<T> some, List<T> more) {
            return Stream.concat(some.stream(), more.stream()).distinct().toList();
        }
    }

    static Faults merge(List<DrillLog> logs) {
        List<Spell> all = logs.stream()
                .flatMap(log -> log.faults().stream())
                .map(Faults::spell)
                .sorted(Comparator.comparingLong(Spell::startUs))
                .toList();
        List<Spell> merged = new ArrayList<>();
        for (Spell spell : all) {
            int same = merged.stream().map(Spell::id).toList().lastIndexOf(spell.id());
            if (same >= 0 && merged.get(same).covers(spell.startUs())) {
                merged.set(same, merged.get(same).with(spell));
            } else {
                merged.add(spell);
            }
        }
        return new Faults(merged);
    }

    private static Spell spell(DrillLog.Fault fault) {
        Double end = fault.endS();
        return new Spell(
                fault.id(),
                fault.kind(),
                fault.nodes(),
                RunRecord.micros(fault.startS()),
                end == null ? FOREVER : RunRecord.micros(end),
                fault.gateways(),
                fault.storeGroups(),
                fault.silentShare(),
                fault.clientLink());
    }

    /** Whether owners may have changed their store group since the run began. */
    boolean moveOwners() {
        return spells.stream().anyMatch(spell -> spell.kind().equals(FaultKind.APPLY.label()));
    }

    long firstStartUs() {
        return spells.isEmpty() ? FOREVER : spells.getFirst().startUs();
    }

    /** How long a stretch of time is, less the time in which a gateway was frozen, dead or cut off. */
    long reachableUs(int gateway, long fromUs, long toUs) {
        long left = toUs - fromUs;
        long countedTo = fromUs;
        for (Spell spell : spells) {
            long overlapUs = Math.min(toUs, spell.endUs()) - Math.max(countedTo, spell.startUs());
            double share = overlapUs > 0 && spell.gateways().contains(gateway) ? spell.silentShare() : 0;
            if (share > 0) {
                left -= Math.round(share * overlapUs);
                countedTo = Math.min(toUs, spell.endUs());
            }
        }
        return left;
    }

    /**
     * The latest that an attempt can have arrived, if it left during a fault that the generator could not time.
     * TCP's backoff doubles, so after the fault's end it takes at most as long again as the fault lasted.
     */
    long latestArrivalUs(int gateway, long leftUs) {
        long latest = leftUs;
        for (Spell spell : spells) {
            if (spell.clientLink() == ClientLink.UNTIMED
                    && spell.covers(leftUs)
                    && spell.gateways().contains(gateway)) {
                latest = Math.max(latest, spell.endUs() == FOREVER ? FOREVER : 2 * spell.endUs() - spell.startUs());
            }
        }
        return latest;
    }

    boolean delaysLink(int gateway, long atUs) {
        return spells.stream()
                .anyMatch(spell -> spell.covers(atUs)
                        && spell.clientLink() != ClientLink.SOUND
                        && spell.gateways().contains(gateway));
    }

    /** From when no fault that began before a moment can have kept the store out of reach; at least the earlier one. */
    long storeInReachSince(long earliestUs, long beforeUs) {
        return spells.stream()
                .filter(spell -> spell.startUs() < beforeUs && !LEAVE_THE_STORE_IN_REACH.contains(spell.kind()))
                .mapToLong(Spell::overUs)
                .reduce(earliestUs, Math::max);
    }

    /** The id of the last fault that had begun by a moment, or else of the first. */
    String idNear(long atUs) {
        return spells.stream()
                .reduce((near, next) -> next.startUs() <= atUs ? next : near)
                .map(Spell::id)
                .orElse("load");
    }
}

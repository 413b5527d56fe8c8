package dev.tallowpay.harness.check;

import dev.tallowpay.harness.history.DrillLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Every machine's spells of faults on one timeline, in order of their starts. */
record Faults(List<Spell> spells) {
    static final long FOREVER = Long.MAX_VALUE;

    /** As a {@link DrillLog.Fault}; a permanent one ends at {@link #FOREVER}. */
    record Spell(
            String id,
            String kind,
            List<String> nodes,
            long startUs,
            long endUs,
            List<Integer> silencedGateways,
            boolean delaysClientLink) {
        boolean covers(long atUs) {
            return atUs >= startUs && atUs < endUs;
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
                    union(silencedGateways, later.silencedGateways),
                    delaysClientLink || later.delaysClientLink);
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
                fault.silencedGateways(),
                fault.delaysClientLink());
    }

    long firstStartUs() {
        return spells.isEmpty() ? FOREVER : spells.getFirst().startUs();
    }

    /** How long an exchange with a gateway took, less the time in which that gateway could not answer. */
    long reachableUs(int gateway, long fromUs, long toUs) {
        long reachable = 0;
        long countedTo = fromUs;
        for (Spell spell : spells) {
            boolean silenced = spell.silencedGateways().contains(gateway);
            boolean onTheLink = spell.delaysClientLink()
                    && (silenced || spell.silencedGateways().isEmpty());
            if ((silenced || onTheLink) && spell.startUs() < toUs && spell.endUs() > countedTo) {
                reachable += Math.max(0, spell.startUs() - countedTo);
                // What a link drops stays unreachable until TCP sends it again, however long after the fault that is.
                countedTo = onTheLink ? toUs : Math.min(toUs, spell.endUs());
            }
        }
        return reachable + toUs - countedTo;
    }

    /** When the last fault that began before a moment was over; or the earlier moment, if that is later. */
    long clearSince(long earliestUs, long beforeUs) {
        return spells.stream()
                .filter(spell -> spell.startUs() < beforeUs)
                .mapToLong(Spell::overUs)
                .reduce(earliestUs, Math::max);
    }
}

package dev.tallowpay.control.leader;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.control.plan.Specs;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.state.RefusedException;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Key;
import dev.tallowpay.control.wire.KeyKind;
import dev.tallowpay.control.wire.KeyRing;
import dev.tallowpay.control.wire.Spec;
import dev.tallowpay.files.Sha256;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * Takes up a view with a higher version than the control group's own. Versions repeat after a rollback, so it may be of a history that
 * has branched off. It may still be the only one to know where data is, so its nodes, groups and slots are taken. What operators have
 * decided since the branch is then decided again. See journal/bugs/given-up-host-undoes-settings.md.
 */
final class LaterViews {
    private static final int MOST_DIGESTS = 32;

    private LaterViews() {}

    /** Call once the draft has taken an operator's spec. */
    static void noteApply(Draft draft) {
        List<Long> digests = new ArrayList<>(draft.state().getApplyDigestsList());
        String before = digests.isEmpty() ? "" : digests.getLast().toString();
        String digest =
                Sha256.of((before + " " + Sha256.of(draft.state().getSpec().toByteArray())).getBytes(UTF_8));
        digests.add(HexFormat.fromHexDigitsToLong(digest, 0, 16));
        draft.edit()
                .setApplies(draft.state().getApplies() + 1)
                .clearApplyDigests()
                .addAllApplyDigests(digests.subList(Math.max(0, digests.size() - MOST_DIGESTS), digests.size()));
    }

    static ClusterState merge(ClusterState own, ClusterState later) {
        Draft draft = new Draft(later);
        if (!hasLastApplyOf(own, later)) {
            try {
                Specs.adopt(draft, endingIssuersOf(later.getSpec(), own.getSpec()));
                noteApply(draft);
                draft.because("kept the topology");
            } catch (RefusedException doesNotFitItsGroups) {
                draft = new Draft(later);
            }
        }
        if (!follows(later.getTokenKeys(), own.getTokenKeys())) {
            Keys.put(draft, KeyKind.TOKEN, atOrAbove(later.getTokenKeys().getFloor(), own.getTokenKeys()));
            draft.because("kept the token keys");
        }
        return draft.changed() ? draft.edit().build() : later;
    }

    /** The store refuses gateways that know of fewer removals than it has heard of, from either history. */
    private static Spec endingIssuersOf(Spec other, Spec kept) {
        return kept.toBuilder()
                .setIssuerRemovals(Math.max(kept.getIssuerRemovals(), other.getIssuerRemovals()) + 1)
                .build();
    }

    /** One that is further ahead than its digests reach is believed. */
    private static boolean hasLastApplyOf(ClusterState own, ClusterState later) {
        long ahead = later.getApplies() - own.getApplies();
        if (ahead < 0) {
            return false;
        }
        return own.getApplyDigestsCount() == 0
                || ahead >= later.getApplyDigestsCount()
                || later.getApplyDigests(later.getApplyDigestsCount() - 1 - (int) ahead)
                        == own.getApplyDigests(own.getApplyDigestsCount() - 1);
    }

    /** A ring only gains keys, remembers those that it has retired, and never lowers its floor. */
    private static boolean follows(KeyRing later, KeyRing own) {
        return later.getFloor() >= own.getFloor() && namesOf(later).containsAll(namesOf(own));
    }

    private static List<Key> namesOf(KeyRing ring) {
        return ring.getKeysList().stream()
                .map(key -> key.toBuilder().clearSecret().build())
                .toList();
    }

    /** A store group of the other history refuses every version below that one's floor, so the accepted keys get later ones. */
    private static KeyRing.Builder atOrAbove(int floor, KeyRing keys) {
        int rise = Math.max(0, floor - Math.max(1, keys.getFloor()));
        KeyRing.Builder ring = keys.toBuilder().setCurrent(keys.getCurrent() + rise);
        ring.getKeysBuilderList().stream()
                .filter(key -> key.getVersion() >= keys.getFloor())
                .forEach(key -> key.setVersion(key.getVersion() + rise));
        return ring.setFloor(Math.max(floor, keys.getFloor()));
    }
}

package dev.tallowpay.control.leader;

import static dev.tallowpay.control.state.RefusedException.refuseIf;

import dev.tallowpay.control.plan.Specs;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.state.RefusedException;
import dev.tallowpay.control.wire.ClusterStateOrBuilder;
import dev.tallowpay.control.wire.Host;
import dev.tallowpay.control.wire.Key;
import dev.tallowpay.control.wire.KeyKind;
import dev.tallowpay.control.wire.KeyRing;
import dev.tallowpay.control.wire.Request;
import dev.tallowpay.control.wire.Tier;

/** Checks an operator's request, and turns it into the next state. A repeat of a request changes nothing more. */
final class Requests {
    /** A gateway of an earlier release would sign offers without their key's scope. */
    private static final int OFFER_SCOPE_FORMAT = 8;

    private Requests() {}

    /** Throws {@link RefusedException}, after which the draft is of no use. */
    static void take(Draft draft, Request request, Observations heard) {
        switch (request.getKindCase()) {
            case STATUS -> {}
            case APPLY -> apply(draft, request.getApply());
            case REPLACE -> new Replacement(heard).run(draft, request.getReplace());
            case CHECK_REPLACE ->
                new Replacement(heard).run(new Draft(draft.edit().build()), request.getCheckReplace());
            case ROTATE -> rotate(draft, request.getRotate());
            case RETIRE -> retire(draft, request.getRetire());
            case DRAIN -> new Draining(heard).run(draft, request.getDrain());
            default -> throw new RefusedException(RefusedException.UNKNOWN_REQUEST);
        }
    }

    /** The same spec may be applied again, to even the hosts out after repairs. */
    private static void apply(Draft draft, Request.Apply apply) {
        if (apply.getBasedOn() != draft.state().getSpecVersion()) {
            refuseIf(!apply.getSpec().equals(draft.state().getSpec()), "another 'apply' came first; see 'status'");
            return;
        }
        Specs.adopt(draft, apply.getSpec());
        LaterViews.noteApply(draft);
        for (Tier tier : Cluster.STATELESS_TIERS) {
            refuseIf(
                    draft.hosts(tier).stream().allMatch(Host::getDrained),
                    "only drained hosts take the %s tier; run 'drain --undo' first",
                    Cluster.label(tier));
        }
        draft.because("took a topology");
    }

    private static void rotate(Draft draft, Request.Rotate rotate) {
        KeyRing ring = ring(draft, rotate.getKind());
        int known = Keys.versionOf(ring, rotate.getSecret());
        if (known == Keys.newest(ring)) {
            return;
        }
        refuseIf(known != 0, "that key has been used before");
        refuseIf(ring.getCurrent() < Keys.newest(ring), "another new key is on its way into use");
        refuseIf(Keys.accepted(ring).size() > 1, "only one old key is kept; retire it first");
        int version = Keys.newest(ring) + 1;
        Key.Builder key = Keys.key(version, rotate.getSecret()).toBuilder();
        ClusterStateOrBuilder state = draft.state();
        if (rotate.getKind() == KeyKind.TOKEN && state.hasOrigin() && state.getFormat() >= OFFER_SCOPE_FORMAT) {
            key.setOfferScope(state.getIdentity().getCluster());
        }
        Keys.put(draft, rotate.getKind(), ring.toBuilder().addKeys(key));
        draft.because("%s key %s is accepted", Keys.label(rotate.getKind()), version);
    }

    private static void retire(Draft draft, Request.Retire retire) {
        KeyRing ring = ring(draft, retire.getKind());
        refuseIf(Integer.compareUnsigned(retire.getBelow(), ring.getCurrent()) > 0, "the key in use cannot be retired");
        if (retire.getBelow() > ring.getFloor()) {
            Keys.put(draft, retire.getKind(), Keys.withFloor(ring, retire.getBelow()));
            draft.because("%s keys below %s are no longer accepted", Keys.label(retire.getKind()), retire.getBelow());
        }
    }

    private static KeyRing ring(Draft draft, KeyKind kind) {
        refuseIf(!Keys.KINDS.contains(kind), "the key is 'token' or 'link'");
        return Keys.ring(draft.state(), kind);
    }
}

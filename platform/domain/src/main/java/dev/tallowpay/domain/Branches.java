package dev.tallowpay.domain;

import dev.tallowpay.store.api.Branch;

/** The branches of a store transaction by which a business rule says no. */
public final class Branches {
    private Branches() {}

    /** Settles the key without effect. */
    public static Branch.Builder decline(Decline.Reason reason) {
        return decline(Decline.newBuilder().setReason(reason).build());
    }

    public static Branch.Builder decline(Decline decline) {
        return Branch.newBuilder().setAction(Branch.Action.DECLINE).setResult(decline.toByteString());
    }

    /** Turns this attempt down and leaves the key open. A settled key still gets its first result. */
    public static Branch.Builder reject(Rejection rejection) {
        return Branch.newBuilder().setAction(Branch.Action.ABSTAIN).setResult(rejection.toByteString());
    }
}

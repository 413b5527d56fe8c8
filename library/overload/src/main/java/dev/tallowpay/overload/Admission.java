package dev.tallowpay.overload;

/** A {@link Gate}'s decision. */
public sealed interface Admission permits Gate.Permit, Admission.Refusal {
    /** Why a call must not be made. */
    enum Refusal implements Admission {
        STALLED,
        OVERLOADED,
        UNFAIR
    }
}

package dev.tallowpay.overload.service;

import dev.tallowpay.overload.Admission;
import org.jspecify.annotations.Nullable;

/** Why a call got no answer. */
public enum Trouble {
    /** The service is working, and has no room. */
    OVERLOADED(429),
    /** The service, or one behind it, is stalled or out of reach. */
    UNAVAILABLE(503),
    /** The deadline passed. */
    EXPIRED(504);

    private static final Trouble[] ALL = values();

    private final int httpStatus;

    Trouble(int httpStatus) {
        this.httpStatus = httpStatus;
    }

    public int httpStatus() {
        return httpStatus;
    }

    /** Null for every status that is an answer, welcome or not. */
    public static @Nullable Trouble ofHttpStatus(int status) {
        for (Trouble trouble : ALL) {
            if (trouble.httpStatus == status) {
                return trouble;
            }
        }
        return null;
    }

    static Trouble of(Admission refusal) {
        return refusal == Admission.Refusal.STALLED ? UNAVAILABLE : OVERLOADED;
    }
}

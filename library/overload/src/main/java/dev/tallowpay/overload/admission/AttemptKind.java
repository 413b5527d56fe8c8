package dev.tallowpay.overload.admission;

/** What is made of an arrival. All but {@link #FIRST} are owed, and earn nothing. */
public enum AttemptKind {
    /** Nothing suggests that it has been sent before. */
    FIRST(1),
    /** A first attempt that lay unread for so long that its own second is over. */
    LATE(0.25),
    /** It says that it is a retry, but no server has refused it: its connection was lost. */
    RESENT(0.5),
    /** A retry that comes when it was told. */
    BOOKED(1),
    /** A retry without a slot, whose caller asked for room and was given it. */
    INVITED(1),
    /**
     * One that comes when told and is marked, but lacks its ticket or patience. Its caller may round to seconds, and so come in a
     * bunch. One that was only {@linkplain AdmissionController#defer deferred} ranks the same.
     */
    ROUNDED(1),
    /** Any other retry. */
    UNBOOKED(0.05),
    /** An unmarked read that is the same as a refused one. It may be a retry or a poll, so it passes up to the usual rate. */
    REPEAT(1);

    private final double part;

    AttemptKind(double part) {
        this.part = part;
    }

    boolean booked() {
        return this == BOOKED || this == ROUNDED;
    }

    /** Whether it was told to come about now. */
    boolean told() {
        return booked() || this == INVITED;
    }

    /** The same, and such retries come evenly. */
    boolean expected() {
        return this == BOOKED || this == INVITED;
    }

    boolean isRetry() {
        return !unseen() && this != REPEAT;
    }

    /** The part of a line or an overdraft that it may use. So those with a greater one are served first. */
    double part() {
        return part;
    }

    /** Whether no server has seen the request before, as far as is known. */
    boolean unseen() {
        return this == FIRST || this == LATE;
    }
}

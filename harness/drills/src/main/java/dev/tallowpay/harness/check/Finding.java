package dev.tallowpay.harness.check;

import java.util.List;

/**
 * One check, in words.
 *
 * @param evidence for a broken check, a few cases: what is wrong, then the history lines that show it
 */
public record Finding(String name, Status status, String limit, String measured, List<String> evidence) {
    private static final String DOUBT = " cannot be judged, because ";

    /** A cause for voiding one check of one fault: the generator's stalls are enough to explain what it saw. */
    static String doubt(String faultId, String check, String seen) {
        return unjudged(faultId, check, "the generator stalled: " + seen);
    }

    /** A cause for voiding one check of one fault. */
    static String unjudged(String faultId, String check, String why) {
        return faultId + ": " + check + DOUBT + why;
    }

    /** Whether a cause for voiding a run concerns only this check. */
    public boolean isDoubtedBy(String voidCause) {
        return voidCause.contains(": " + name + DOUBT);
    }

    static Finding of(String name, boolean held, String limit, String measured, List<String> evidence) {
        return new Finding(name, held ? Status.HELD : Status.BROKEN, limit, measured, evidence);
    }

    static Finding notRun(String name, String limit, String why) {
        return new Finding(name, Status.NOT_RUN, limit, why, List.of());
    }

    /** The same figures, as no proof of anything. */
    Finding unproven(String why) {
        return status == Status.NOT_RUN ? this : notRun(name, limit, measured + "; but " + why);
    }
}

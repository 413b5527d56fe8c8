package dev.tallowpay.gateway.api;

import dev.tallowpay.domain.Requests;

/** Which parts of the API the cluster's view has put in force. The gateway's loop changes it, and every loop reads it. */
public final class Features {
    public static final int MARKETPLACE = Requests.MARKETPLACE_FORMAT;

    public static final int WARRANTS = Requests.WARRANT_FORMAT;

    private volatile int format = Integer.MAX_VALUE;
    private volatile boolean requiresOffers;

    /** Once a format is in force, no node runs a release that lacks it. */
    public void useFormat(int inForce) {
        format = inForce;
    }

    public void requireOffers(boolean required) {
        requiresOffers = required;
    }

    boolean requiresOffers() {
        return requiresOffers;
    }

    boolean has(int neededFormat) {
        return format >= neededFormat;
    }

    /** An older node would end at such a request, or heed only a part of it. */
    void require(int neededFormat, String feature) throws BadRequest {
        if (!has(neededFormat)) {
            throw Problem.UNAVAILABLE.because(
                    feature + " must wait until every node runs a release with storage format " + neededFormat);
        }
    }
}

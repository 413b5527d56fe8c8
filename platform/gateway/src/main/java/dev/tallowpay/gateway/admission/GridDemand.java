package dev.tallowpay.gateway.admission;

import dev.tallowpay.overload.admission.AdmissionController;
import dev.tallowpay.rpc.Loop;

/** Whether some gateway of a fleet with {@link Hubs} needs news to go by the {@link Grid}. */
final class GridDemand {
    /** A gateway that asks does so with each report, so this rides out the loss of two. */
    private static final int REPORTS = 3;

    /** It asks for nothing, and may be idle. */
    private static final long OLD_RELEASE_NANOS = 3 * AdmissionController.IDLE_PERIOD.toNanos();

    private final Loop loop;

    private int reportsLeft = REPORTS;
    private long oldReleaseUntil;

    GridDemand(Loop loop) {
        this.loop = loop;
        oldReleaseUntil = loop.nanos();
    }

    void asked() {
        reportsLeft = REPORTS;
    }

    /** A release before 0.6.0 knows nothing of hubs. */
    void heardOldRelease() {
        oldReleaseUntil = loop.nanos() + OLD_RELEASE_NANOS;
    }

    boolean exists() {
        return reportsLeft > 0 || loop.nanos() - oldReleaseUntil < 0;
    }

    void reported() {
        reportsLeft = Math.max(0, reportsLeft - 1);
    }
}

package dev.tallowpay.policies.record;

import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.WorkObserver.Upkeep;
import dev.tallowpay.rpc.WorkObserver.Work;

/** Numbers the series that a node records. */
final class Series {
    private static final int FLOWS = Flow.values().length;

    static final int JUDGED = Work.values().length * FLOWS;
    static final int LATE = JUDGED + 1;
    static final int LATE_IN_PAUSE = JUDGED + 2;
    static final int PAUSES = JUDGED + 3;
    static final int LIMIT = JUDGED + 4;
    private static final int UPKEEP = JUDGED + 5;
    static final int COUNT = UPKEEP + Upkeep.values().length;

    private Series() {}

    static int of(Work work, Flow flow) {
        return work.ordinal() * FLOWS + flow.ordinal();
    }

    static int of(Upkeep frame) {
        return UPKEEP + frame.ordinal();
    }

    static boolean isLiveHandler(int series) {
        return series / FLOWS == Work.HANDLER.ordinal() && Flow.values()[series % FLOWS].live();
    }
}

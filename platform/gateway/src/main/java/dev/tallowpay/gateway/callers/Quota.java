package dev.tallowpay.gateway.callers;

/** One caller's bucket, which holds a second's requests and one more. Thread-safe. */
final class Quota {
    /** The most that a caller is told to wait, and that it pays for what many gateways let in at once. */
    private static final double LONGEST_WAIT_SECONDS = 10;

    /** Of the counts that tell this gateway's share, at each report. */
    private static final double KEPT = 0.7;

    final int perSecond;
    private double spent;
    private long spentAt;
    private int unreported;
    private double latelyHere;
    private double latelyElsewhere;

    Quota(int perSecond) {
        this.perSecond = perSecond;
    }

    synchronized long take(long now) {
        if (perSecond == 0) {
            return (long) (LONGEST_WAIT_SECONDS * 1e9);
        }
        refill(now);
        // The others have been letting requests in too, since they last said so.
        double unheard = unreported == 0 ? 0 : unreported * latelyElsewhere / (latelyHere + unreported);
        double excess = spent + unheard - perSecond;
        if (excess > 0) {
            return (long) Math.ceil(Math.min(excess / perSecond, LONGEST_WAIT_SECONDS) * 1e9);
        }
        spent++;
        unreported++;
        return 0;
    }

    synchronized void takenElsewhere(int count, long now) {
        refill(now);
        spent = Math.min(spent + count, (1 + LONGEST_WAIT_SECONDS) * perSecond);
        latelyElsewhere += count;
    }

    synchronized int report() {
        int count = unreported;
        unreported = 0;
        latelyHere = KEPT * (latelyHere + count);
        latelyElsewhere *= KEPT;
        return count;
    }

    /** The loops' clocks differ a little. */
    private void refill(long now) {
        if (spent == 0 || now - spentAt > 0) {
            spent = spent == 0 ? 0 : Math.max(0, spent - perSecond * ((now - spentAt) / 1e9));
            spentAt = now;
        }
    }
}

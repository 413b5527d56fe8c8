package dev.tallowpay.rpc;

import dev.tallowpay.overload.Clock;

/** The pressure and the retry allowance that travel back up a chain of calls. */
public final class Feedback {
    private boolean taken;
    private long takenAt;
    private long lateNanos;
    private long queuedNanos;
    private double retryShare = 1;
    private boolean sentOn;
    private boolean timed;
    private long lastSentAt;

    /**
     * Adds time that the call spent waiting behind other work. Time that it would also have taken on
     * an idle system, such as a disk sync, does not belong here.
     */
    public void queued(long nanos) {
        queuedNanos += Math.max(0, nanos);
    }

    public long queuedNanos() {
        return queuedNanos;
    }

    /** Notes when this node took the call, and so when its deadline was put on this node's clock. */
    public void takenAt(long moment) {
        taken = true;
        takenAt = moment;
    }

    /** Whether the deadline may have passed, whatever the clock says. */
    boolean outlasted(Standstills standstills) {
        return taken && standstills.anySince(takenAt);
    }

    /** Notes how much later the call was read than its link's recent best; negative if it was quicker. */
    void arrived(long lateNanos) {
        this.lateNanos = lateNanos;
    }

    long lateNanos() {
        return lateNanos;
    }

    /** Notes that the call has left this node. */
    public void sentOn() {
        sentOn = true;
    }

    /** Notes when a call that has been answered was last sent, by this node or by one below. */
    void sentAt(long moment) {
        lastSentAt = timed && lastSentAt - moment > 0 ? lastSentAt : moment;
        timed = true;
    }

    /** A moment by which the call had been sent to the last tier on its way. */
    public long landedBy(long now) {
        return timed ? lastSentAt : now;
    }

    /** The same, without a reading of the clock if it is not needed. */
    public long landedBy(Clock clock) {
        return timed ? lastSentAt : clock.nanos();
    }

    /** Whether this node has sent the call to another. It must then never start it again. */
    public boolean wasSentOn() {
        return sentOn;
    }

    public void allow(double share) {
        retryShare = Math.min(retryShare, share);
    }

    /** The fewest retries per first attempt that any tier on the path will take. */
    public double retryShare() {
        return retryShare;
    }
}

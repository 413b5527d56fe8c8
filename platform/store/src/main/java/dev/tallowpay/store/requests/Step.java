package dev.tallowpay.store.requests;

import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.table.StorageKeys;

/** The times of the log entry that is being applied, and what its present command brings along. */
public final class Step {
    /** Groups pass their times to each other, so each is ahead of its own clock by as much as their clocks differ. */
    private static final long USUAL_LEAD_MS = 1_000;

    private final GroupRecord.Builder record;
    private long clockMs;
    private long epoch;
    private long openingCredit;

    public Step(GroupRecord.Builder record) {
        this.record = record;
    }

    /**
     * A command that brings no epoch or credit must not get those of an earlier entry, which a replica forgets when it starts.
     *
     * @param checksum of the entry, so that no other history comes to the same epoch
     */
    public void beginEntry(int checksum) {
        if (format() >= KnownCommands.REPLAY_FORMAT) {
            epoch = (StorageKeys.spread(checksum) + record.getAppliedIndex()) | 1;
            takeLastOpeningCredit();
        }
    }

    /** The group's time, in Unix milliseconds. */
    public long timeMs() {
        return record.getTimeMs();
    }

    /** Call once the entry's time is set. */
    public void setClock(long millis) {
        boolean counts = format() >= KnownCommands.WARRANT_FORMAT && millis > 0 && millis < timeMs();
        clockMs = counts ? millis : timeMs();
    }

    /**
     * What the group's clocks say. Its time never goes back, so that stays ahead long after a clock that was wrong, here or in
     * another group. Whatever is compared with a time from outside goes by this.
     */
    public long clockMs() {
        return clockMs;
    }

    /** By how much the time is ahead of the clock; 0 if that is no more than usual. */
    public long aheadMs() {
        return timeMs() - clockMs > USUAL_LEAD_MS ? timeMs() - clockMs : 0;
    }

    /** The format in force. A command that an earlier one has must do what it did there. */
    public int format() {
        return record.getFormat();
    }

    /** It follows no wall clock. */
    public long logTimeMs() {
        return record.getLogTimeMs();
    }

    /** For a stream whose first notice of the term this command sends. */
    public long epoch() {
        return epoch;
    }

    public void proposeEpoch(long proposed) {
        epoch = proposed;
    }

    public long openingCredit() {
        return openingCredit;
    }

    public void setOpeningCredit(long credit) {
        openingCredit = credit;
        if (credit != 0) {
            record.setOpeningCredit(credit);
        }
    }

    /** For a tick, which has none of its own. After an accepted loss, an expiry may be a shopper's first entry. */
    public void takeLastOpeningCredit() {
        openingCredit = record.getOpeningCredit();
    }
}

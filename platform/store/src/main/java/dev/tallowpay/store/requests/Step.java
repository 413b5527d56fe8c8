package dev.tallowpay.store.requests;

import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.table.StorageKeys;

/** The times of the log entry that is being applied, and what its present command brings along. */
public final class Step {
    private final GroupRecord.Builder record;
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

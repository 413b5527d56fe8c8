package dev.tallowpay.store.state;

import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.store.requests.FlatCheckout;
import dev.tallowpay.store.requests.RequestChecks;
import dev.tallowpay.store.requests.RequestHeads;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A committed entry, as the state machine gets it.
 *
 * @param logTimeMillis never goes back
 * @param clockMillis the wall clock, which may say anything
 * @param aheadMillis by how much the leader has put that ahead of the group's real clocks
 * @param commands those that were in time; there may be none
 * @param checksum of the entry as the log has it, or 0 if there is no log
 * @param checkouts for each command, what {@link FlatCheckout#of} makes of it
 */
public record LogEntry(
        long index,
        long term,
        long logTimeMillis,
        long clockMillis,
        long aheadMillis,
        List<byte[]> commands,
        int checksum,
        List<@Nullable FlatCheckout> checkouts) {

    public LogEntry(long index, long term, long logTimeMillis, long clockMillis, List<byte[]> commands) {
        this(index, term, logTimeMillis, clockMillis, 0, commands, 0, checkoutsAmong(commands));
    }

    public static List<@Nullable FlatCheckout> checkoutsAmong(List<byte[]> commands) {
        List<@Nullable FlatCheckout> checkouts = new ArrayList<>(commands.size());
        FieldWriter scratch = new FieldWriter();
        for (byte[] command : commands) {
            checkouts.add(FlatCheckout.of(command, scratch));
        }
        return checkouts;
    }

    /** The group's time at this entry. */
    public long timeAfter(long earlierMillis) {
        return timeAfter(earlierMillis, clockMillis, commands, checkouts);
    }

    static long timeAfter(
            long earlierMillis, long clockMillis, List<byte[]> commands, List<@Nullable FlatCheckout> checkouts) {
        long time = RequestChecks.isTime(clockMillis) ? Math.max(earlierMillis, clockMillis) : earlierMillis;
        for (int i = 0; i < commands.size(); i++) {
            FlatCheckout checkout = checkouts.get(i);
            time = Math.max(time, checkout == null ? RequestHeads.afterMs(commands.get(i)) : checkout.afterMs());
        }
        return time;
    }

    /** With each checkout as a record, however it was logged. */
    long commandBytes() {
        long bytes = 0;
        for (int i = 0; i < commands.size(); i++) {
            FlatCheckout checkout = checkouts.get(i);
            bytes += checkout == null ? commands.get(i).length : checkout.recordBytes();
        }
        return bytes;
    }
}

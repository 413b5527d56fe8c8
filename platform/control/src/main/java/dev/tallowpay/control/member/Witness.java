package dev.tallowpay.control.member;

import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The store groups whose marks the control group has had from the groups themselves, and has kept without a break since. A
 * leader tells its followers, so that an election is no break. A member that is cut off misses later marks, so it forgets.
 */
final class Witness {
    private static final long BREAK_NANOS = Duration.ofSeconds(5).toNanos();

    private final LongSupplier nanos;

    private List<Integer> groups = List.of();
    private long toldAt;
    private long tickedAt;
    private long deafUntil;

    Witness(LongSupplier nanos) {
        this.nanos = nanos;
        tickedAt = nanos.getAsLong();
        deafUntil = tickedAt;
    }

    /** Takes the word of a leader, which may be this member. Others name no group. Call at every tick too. */
    void hear(List<Integer> witnessed) {
        long now = nanos.getAsLong();
        if (now - tickedAt >= BREAK_NANOS) {
            // What arrives after a long pause may have waited through it.
            deafUntil = now + BREAK_NANOS;
        }
        tickedAt = now;
        if (!witnessed.isEmpty() && now - deafUntil >= 0) {
            groups = witnessed;
            toldAt = now;
        }
    }

    List<Integer> groups() {
        return nanos.getAsLong() - toldAt < BREAK_NANOS ? groups : List.of();
    }
}

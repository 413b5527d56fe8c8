package dev.tallowpay.overload;

/** A monotonic clock. Only differences between its readings mean anything. */
@FunctionalInterface
public interface Clock {
    Clock SYSTEM = System::nanoTime;

    long nanos();

    /** Whether this process may have stood still since an earlier reading. Most clocks cannot rule that out. */
    default boolean mayHavePausedSince(long then) {
        return true;
    }
}

package dev.tallowpay.overload;

/** A monotonic clock. Only differences between its readings mean anything. */
@FunctionalInterface
public interface Clock {
    Clock SYSTEM = System::nanoTime;

    long nanos();
}

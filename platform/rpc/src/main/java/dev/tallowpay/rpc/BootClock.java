package dev.tallowpay.rpc;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.tallowpay.overload.Clock;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.TimeUnit;

/** Linux's {@code CLOCK_BOOTTIME}: like the monotonic clock, but it runs on while the machine is suspended. */
final class BootClock implements Clock {
    private static final int CLOCK_BOOTTIME = 7;

    @SuppressWarnings("restricted")
    private static final MethodHandle CLOCK_GETTIME = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
                    Linker.Option.critical(true));

    @Override
    public long nanos() {
        long[] timespec = new long[2];
        int result;
        try {
            result = (int) CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, MemorySegment.ofArray(timespec));
        } catch (Throwable unlinked) {
            throw new IllegalStateException("cannot call clock_gettime", unlinked);
        }
        if (result != 0) {
            throw new IllegalStateException("this system has no CLOCK_BOOTTIME");
        }
        return TimeUnit.SECONDS.toNanos(timespec[0]) + timespec[1];
    }
}

package dev.tallowpay.gateway.http;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.channel.unix.FileDescriptor;
import java.lang.System.Logger.Level;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Grows the process's table of file descriptors ahead of need. Linux doubles it on demand, and in a process with threads
 * each doubling blocks for 15 to 50 ms. A gateway that woke to a thousand connections would wait four times over.
 */
final class DescriptorTable {
    private static final System.Logger LOG = System.getLogger(DescriptorTable.class.getName());
    private static final int STANDARD_ERROR = 2;
    private static final int F_DUPFD_CLOEXEC = 1030;
    private static final AtomicBoolean GROWN = new AtomicBoolean();

    private DescriptorTable() {}

    /** Returns at once. The table never shrinks, so only the first call does anything. */
    static void growFor(int descriptors) {
        if (!GROWN.getAndSet(true)) {
            Thread.ofPlatform().name("descriptor-table").daemon().start(() -> grow(descriptors));
        }
    }

    /** Takes the first free descriptor from that number on, and gives it back. */
    private static void grow(int descriptors) {
        Linker linker = Linker.nativeLinker();
        MethodHandle fcntl = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("fcntl"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
                Linker.Option.firstVariadicArg(2));
        try {
            new FileDescriptor((int) fcntl.invokeExact(STANDARD_ERROR, F_DUPFD_CLOEXEC, descriptors)).close();
        } catch (Throwable e) {
            LOG.log(Level.WARNING, "could not make room for connections ahead of need", e);
        }
    }
}

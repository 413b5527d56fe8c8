package dev.tallowpay.harness.faults;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** The few Linux calls that the JDK does not offer. Each returns what the C function returns. */
final class Libc {
    private static final MethodHandle KILL = function("kill", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    private static final MethodHandle OPEN = function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle SOCKET =
            function("socket", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
    private static final MethodHandle CLOSE = function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle IOCTL = function(
            "ioctl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle POLL =
            function("poll", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
    private static final MethodHandle READ =
            function("read", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG));
    private static final MethodHandle WRITE =
            function("write", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG));

    private Libc() {}

    static int kill(int pid, int signal) {
        return (int) call(() -> (int) KILL.invokeExact(pid, signal));
    }

    static int open(MemorySegment path, int flags) {
        return (int) call(() -> (int) OPEN.invokeExact(path, flags));
    }

    static int socket(int family, int type, int protocol) {
        return (int) call(() -> (int) SOCKET.invokeExact(family, type, protocol));
    }

    static void close(int fd) {
        call(() -> (int) CLOSE.invokeExact(fd));
    }

    static int ioctl(int fd, long request, MemorySegment argument) {
        return (int) call(() -> (int) IOCTL.invokeExact(fd, request, argument));
    }

    static void poll(MemorySegment descriptor, int timeoutMillis) {
        call(() -> (int) POLL.invokeExact(descriptor, 1L, timeoutMillis));
    }

    static long read(int fd, MemorySegment buffer) {
        return call(() -> (long) READ.invokeExact(fd, buffer, buffer.byteSize()));
    }

    static long write(int fd, MemorySegment buffer, long length) {
        return call(() -> (long) WRITE.invokeExact(fd, buffer, length));
    }

    private interface Downcall {
        long invoke() throws Throwable;
    }

    private static long call(Downcall downcall) {
        try {
            return downcall.invoke();
        } catch (Throwable e) {
            throw new IllegalStateException("a call into the C library failed", e);
        }
    }

    private static MethodHandle function(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }
}

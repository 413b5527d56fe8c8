package dev.tallowpay.store.table;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Memory for tables that are read at random. A thread that wakes has forgotten where its pages are, and a read then takes
 * twice as long in small ones. The C library gives huge pages only to some of its blocks, and never to their ends.
 */
@SuppressWarnings("restricted")
public final class HugePages {
    private static final long PAGE_BYTES = 2 << 20;
    private static final int LINE_BYTES = 64;

    private static final int PROT_READ_WRITE = 0x3;
    private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
    private static final long MAP_FAILED = -1;
    private static final int MADV_HUGEPAGE = 14;

    private static final MethodHandle MMAP = function(
            "mmap", FunctionDescriptor.of(ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    private static final MethodHandle MADVISE =
            function("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
    private static final MethodHandle MUNMAP = function("munmap", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG));

    private HugePages() {}

    /** Zeros that begin at a line of the processor's cache. From half a huge page on, they are rounded up to whole ones. */
    public static MemorySegment allocate(Arena arena, long bytes) {
        if (bytes < PAGE_BYTES / 2) {
            return arena.allocate(bytes, LINE_BYTES);
        }
        long pagesBytes = Math.ceilDiv(bytes, PAGE_BYTES) * PAGE_BYTES;
        long mappedBytes = pagesBytes + PAGE_BYTES;
        var start = (MemorySegment)
                call(MMAP, MemorySegment.NULL, mappedBytes, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1, 0L);
        if (start.address() == MAP_FAILED) {
            throw new OutOfMemoryError("cannot map " + mappedBytes + " bytes");
        }
        MemorySegment pages = start.reinterpret(mappedBytes, arena, mapped -> call(MUNMAP, mapped, mappedBytes))
                .asSlice(Math.floorMod(-start.address(), PAGE_BYTES), pagesBytes);
        // A kernel that has none refuses, and gives small ones.
        call(MADVISE, pages, pagesBytes, MADV_HUGEPAGE);
        // A page that is first read is shared, and Linux may split it at the first write.
        return pages.asSlice(0, bytes).fill((byte) 0);
    }

    private static MethodHandle function(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }

    private static Object call(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call the C library", e);
        }
    }
}

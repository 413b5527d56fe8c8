package dev.tallowpay.cluster.launch;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.tallowpay.cluster.error.ClusterException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Turns this process into a node, so that its supervisor's signals, output and exit code are the node's own. */
final class Foreground {
    private Foreground() {}

    /** The JVM goes on resolving relative paths against the folder in which it started. */
    static void enter(Path folder) {
        try (Arena arena = Arena.ofConfined()) {
            if (call("chdir", arena.allocateFrom(folder.toString())) != 0) {
                throw new ClusterException("cannot enter " + folder);
            }
        }
    }

    /** Never returns. */
    static void become(ProcessBuilder command) {
        List<String> words = new ArrayList<>(List.of("env"));
        command.environment().forEach((name, value) -> {
            // The others are inherited, and need not show in the list of processes.
            if (!value.equals(System.getenv(name))) {
                words.add(name + "=" + value);
            }
        });
        words.addAll(command.command());
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment arguments = arena.allocate(ADDRESS, words.size() + 1L);
            for (int i = 0; i < words.size(); i++) {
                arguments.setAtIndex(ADDRESS, i, arena.allocateFrom(words.get(i)));
            }
            call("execvp", arena.allocateFrom(words.getFirst()), arguments);
        }
        throw new ClusterException("cannot run " + words.getFirst());
    }

    private static int call(String function, MemorySegment... arguments) {
        Linker linker = Linker.nativeLinker();
        MemoryLayout[] types = Collections.nCopies(arguments.length, ADDRESS).toArray(MemoryLayout[]::new);
        try {
            return (int) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow(function), FunctionDescriptor.of(JAVA_INT, types))
                    .invokeWithArguments(List.of(arguments));
        } catch (Throwable e) {
            throw new IllegalStateException("the handle was made for these arguments", e);
        }
    }
}

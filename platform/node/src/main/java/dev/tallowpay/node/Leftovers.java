package dev.tallowpay.node;

import dev.tallowpay.node.standby.StandbyFolder;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/** Proves that nothing of a rehearsal can be reached any more: none of its nodes' objects, and none of their files. */
final class Leftovers {
    /** A pool's idle thread may hold its owner for a minute. */
    private static final Duration LONGEST_PAUSE = Duration.ofMinutes(1);

    private static final Duration FIRST_PAUSE = Duration.ofMillis(50);

    private final Map<WeakReference<Object>, String> watched = new HashMap<>();

    void watch(Object part) {
        watched.put(new WeakReference<>(part), part.getClass().getName());
    }

    void requireNone() throws IOException {
        List<String> left = find();
        for (Duration pause = FIRST_PAUSE; !left.isEmpty(); pause = pause.multipliedBy(2)) {
            if (pause.compareTo(LONGEST_PAUSE) > 0) {
                throw new IOException("this process must not serve, since it has kept " + left);
            }
            LockSupport.parkNanos(pause.toNanos());
            left = find();
        }
    }

    List<String> find() throws IOException {
        System.gc();
        List<String> left = new ArrayList<>(Files.readAllLines(Path.of("/proc/self/maps")));
        try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
            for (Path descriptor : descriptors) {
                try {
                    left.add(Files.readSymbolicLink(descriptor).toString());
                } catch (NoSuchFileException closedMeanwhile) {
                    // So it is no leftover.
                }
            }
        }
        left.removeIf(file -> !file.contains("/" + StandbyFolder.PARENT + "/"));
        watched.forEach((reference, name) -> {
            if (!reference.refersTo(null)) {
                left.add(name);
            }
        });
        return left;
    }
}

package dev.tallowpay.raft.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import javax.tools.ToolProvider;

/**
 * The core with one bug planted in a copy of its source, so that the product needs no switch for it.
 *
 * @param likelySeed found it last time. It only saves the search, and goes stale when the core or the faults change
 */
record Mutant(String bug, long likelySeed, String className, String right, String wrong) {
    private static final Path SOURCES = Path.of("src/main/java/dev/tallowpay/raft");

    /** What the simulation finds wrong with it, within this many seeds. */
    Optional<String> simulate(long seeds, Path scratch) throws IOException, ReflectiveOperationException {
        String source = Files.readString(SOURCES.resolve(className + ".java"));
        assertThat(source).as("the code that is to be broken").containsOnlyOnce(right);
        Path file = Files.writeString(scratch.resolve(className + ".java"), source.replace(right, wrong));
        String classPath = System.getProperty("java.class.path");
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-cp", classPath, file.toString(), "-d", scratch.toString()))
                .as("the compiler's exit code")
                .isZero();

        List<URL> urls = new ArrayList<>(List.of(scratch.toUri().toURL()));
        for (String entry : classPath.split(File.pathSeparator, -1)) {
            urls.add(Path.of(entry).toUri().toURL());
        }
        try (var loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
            Object failure = loader.loadClass(Reseating.class.getName())
                    .getMethod("firstFailure", long.class, long.class)
                    .invoke(null, likelySeed, seeds);
            return ((Optional<?>) failure).map(String::valueOf);
        }
    }

    @Override
    public String toString() {
        return bug;
    }
}

package dev.tallowpay.raft.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import javax.tools.ToolProvider;

/** A module with one bug planted in a copy of its source, so that the product needs no switch for it. */
public record Mutant(String bug, String className, String right, String wrong) {
    /**
     * Requires that one of the seeds fails.
     *
     * @param simulation has a static {@code failureOf(long seed)}, which returns an empty string if all went well
     * @param sources the folder of the class that is to be broken
     */
    public void assertFoundBy(Class<?> simulation, LongStream seeds, Path sources, Path scratch)
            throws IOException, ReflectiveOperationException {
        Optional<String> failure = simulate(simulation, seeds, sources, scratch);
        System.out.printf("%s: %s%n", bug, failure.orElse("not found"));
        assertThat(failure).isPresent();
    }

    private Optional<String> simulate(Class<?> simulation, LongStream seeds, Path sources, Path scratch)
            throws IOException, ReflectiveOperationException {
        Path original = sources.resolve(className + ".java");
        String source = Files.readString(original);
        assertThat(source).as("the code that is to be broken").containsOnlyOnce(right);
        Path file = Files.writeString(scratch.resolve(original.getFileName()), source.replace(right, wrong));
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
            Method failureOf = loader.loadClass(simulation.getName()).getDeclaredMethod("failureOf", long.class);
            failureOf.setAccessible(true);
            return seeds.parallel()
                    .mapToObj(seed -> run(failureOf, seed))
                    .flatMap(Optional::stream)
                    .findAny();
        }
    }

    private static Optional<String> run(Method failureOf, long seed) {
        try {
            return Optional.of(String.valueOf(failureOf.invoke(null, seed)))
                    .filter(failure -> !failure.isEmpty())
                    .map(failure -> "seed " + seed + ": " + failure);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public String toString() {
        return bug;
    }
}

package dev.tallowpay.cluster.launch;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.files.Sha256;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Tells whether a process that was launched earlier is what a command would launch now: the same build, flags and environment. */
final class Fingerprints {
    /** What the JVM, the C library and our libraries read. The rest differs from one login to the next. */
    private static final Pattern HEEDED =
            Pattern.compile("(_?JAVA|JDK|LD|MALLOC|GLIBC|AWS|OTEL|XDG_STATE|TALLOWPAY_SHIM)_.*");

    private final List<String> build;

    /** The build is that of these files and the jars beside them, which one of them may name, as they are on disk now. */
    Fingerprints(List<Path> programs) {
        build = programs.stream()
                .flatMap(program -> Stream.concat(Stream.of(program.toFile()), jarsBeside(program)))
                .map(file -> file + " " + file.length() + " " + file.lastModified())
                .sorted()
                .distinct()
                .toList();
    }

    /** Leaves out the last word, which names the node. */
    String of(ProcessBuilder command) {
        Stream<String> environment = command.environment().entrySet().stream()
                .filter(variable -> HEEDED.matcher(variable.getKey()).matches())
                .map(variable -> variable.getKey() + "=" + variable.getValue())
                .sorted();
        List<String> words = command.command();
        List<String> all = Stream.of(words.subList(0, words.size() - 1).stream(), environment, build.stream())
                .flatMap(part -> part)
                .toList();
        return Sha256.of(String.join("\0", all).getBytes(UTF_8));
    }

    private static Stream<File> jarsBeside(Path program) {
        return Stream.ofNullable(program.resolveSibling("").toFile().listFiles((_, name) -> name.endsWith(".jar")))
                .flatMap(Stream::of);
    }
}

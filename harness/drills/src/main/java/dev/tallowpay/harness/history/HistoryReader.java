package dev.tallowpay.harness.history;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tallowpay.harness.history.HistoryWriter.Section;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Streams a history's files. */
public final class HistoryReader {
    private static final int BUFFER_BYTES = 256 * 1024;

    private HistoryReader() {}

    public static List<Path> files(Part part, Section section) throws IOException {
        try (Stream<Path> files = Files.list(part.history())) {
            return files.filter(file -> file.getFileName().toString().startsWith(section.prefix()))
                    .sorted()
                    .toList();
        }
    }

    /** Returns how many entries the file held. */
    public static long read(Path file, Consumer<Entry> reader) throws IOException {
        long entries = 0;
        try (InputStream bytes = Files.newInputStream(file)) {
            CodedInputStream coded = CodedInputStream.newInstance(bytes, BUFFER_BYTES);
            for (; !coded.isAtEnd(); entries++) {
                reader.accept(coded.readMessage(Entry.parser(), ExtensionRegistryLite.getEmptyRegistry()));
                coded.resetSizeCounter();
            }
        } catch (InvalidProtocolBufferException e) {
            throw new IOException(file + " is damaged after " + entries + " entries", e);
        }
        return entries;
    }
}

package dev.tallowpay.harness.history;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Appends one event loop's entries to its files. A failure to write is thrown by {@link #close}. */
public final class HistoryWriter implements Closeable {
    private static final int BUFFER_BYTES = 128 * 1024;

    /** The kinds of file. Price changes and delays are apart because the checker needs them before anything else. */
    public enum Section {
        PRICES,
        DELAYS,
        REQUESTS,
        AUDIT;

        String prefix() {
            return name().toLowerCase(Locale.ROOT) + "-";
        }
    }

    private record Output(OutputStream file, CodedOutputStream coded) {}

    private final Map<Section, Output> outputs = new EnumMap<>(Section.class);
    private long entries;

    public HistoryWriter(Part part, int lane) throws IOException {
        Files.createDirectories(part.history());
        for (Section section : Section.values()) {
            Path path = part.history().resolve(section.prefix() + lane + ".bin");
            OutputStream file = new BackgroundOutput(path);
            outputs.put(section, new Output(file, CodedOutputStream.newInstance(file, BUFFER_BYTES)));
        }
    }

    public void add(Request request) {
        add(request, new byte[0]);
    }

    /** With further attempts, from {@link #withAttempt}. */
    public void add(Request request, byte[] attempts) {
        Section section = request.getKind() == Kind.PRICE_CHANGE.ordinal() ? Section.PRICES : Section.REQUESTS;
        CodedOutputStream out = Objects.requireNonNull(outputs.get(section)).coded();
        int bytes = request.getSerializedSize() + attempts.length;
        entries++;
        try {
            out.writeUInt32NoTag(CodedOutputStream.computeUInt32Size(Entry.REQUEST_FIELD_NUMBER, bytes) + bytes);
            out.writeTag(Entry.REQUEST_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            out.writeUInt32NoTag(bytes);
            request.writeTo(out);
            out.writeRawBytes(attempts);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Puts an attempt after those given, as its request will store them. A caller who waits then holds one object for all. */
    public static byte[] withAttempt(byte[] attempts, Attempt attempt) {
        int bytes = CodedOutputStream.computeMessageSize(Request.ATTEMPTS_FIELD_NUMBER, attempt);
        byte[] longer = Arrays.copyOf(attempts, attempts.length + bytes);
        try {
            CodedOutputStream.newInstance(longer, attempts.length, bytes)
                    .writeMessage(Request.ATTEMPTS_FIELD_NUMBER, attempt);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return longer;
    }

    public void add(Delay delay) {
        add(Section.DELAYS, Entry.newBuilder().setDelay(delay));
    }

    public void add(KeyState state) {
        add(Section.AUDIT, Entry.newBuilder().setKeyState(state));
    }

    public void add(FeedPage page) {
        add(Section.AUDIT, Entry.newBuilder().setFeedPage(page));
    }

    public void add(ShopFeedPage page) {
        add(Section.AUDIT, Entry.newBuilder().setShopFeedPage(page));
    }

    public void add(FinalState state) {
        add(Section.AUDIT, Entry.newBuilder().setFinalState(state));
    }

    private void add(Section section, Entry.Builder entry) {
        entries++;
        try {
            Objects.requireNonNull(outputs.get(section)).coded().writeMessageNoTag(entry.build());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public long entries() {
        return entries;
    }

    @Override
    public void close() throws IOException {
        for (Output output : outputs.values()) {
            output.coded().flush();
            output.file().close();
        }
    }
}

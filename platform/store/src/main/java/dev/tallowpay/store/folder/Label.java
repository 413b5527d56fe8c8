package dev.tallowpay.store.folder;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The file in which a log or a state says whose it is, in lines such as {@code shard 2}. */
record Label(List<String> lines) {
    private static final System.Logger LOG = System.getLogger(Label.class.getName());

    private static final String NAME = "identity";

    /** A label has no checksum, and one flipped bit can make it another's. Release 0.4.0 wrote no copy. */
    private static final String COPY = "identity.copy";

    private static final Pattern WHOLE = Pattern.compile("cluster \\p{XDigit}{16}\nshard \\d+\n(replica \\d\n)?");

    /** A state names no replica, because it travels as a snapshot. */
    static Label ofState(Seat seat) {
        return new Label(ofLog(seat).lines.subList(0, 2));
    }

    static Label ofLog(Seat seat) {
        return new Label(List.of(
                String.format(Locale.ROOT, "cluster %016x", seat.cluster()),
                "shard " + seat.shard(),
                "replica " + seat.replica()));
    }

    /** Unless it is known to be missing: a disk that fails must not look like a folder that lacks a part. */
    static boolean isOn(Path folder) {
        return !Files.notExists(folder.resolve(NAME));
    }

    /** Writes only what is missing or different. */
    void putOn(Path folder) throws IOException {
        Folders.create(folder);
        for (Path file : List.of(folder.resolve(NAME), folder.resolve(COPY))) {
            if (!isIn(file)) {
                Folders.replace(file, text().getBytes(ISO_8859_1));
            }
        }
    }

    private String text() {
        return String.join("\n", lines) + "\n";
    }

    private boolean isIn(Path file) throws IOException {
        return Files.exists(file) && Files.readString(file, ISO_8859_1).equals(text());
    }

    private boolean differsInOneByteFrom(String other) {
        String own = text();
        return other.length() == own.length()
                && IntStream.range(0, own.length())
                                .filter(i -> own.charAt(i) != other.charAt(i))
                                .count()
                        == 1;
    }

    /** A folder without a label passes, and so does a label with a flipped bit, if its copy is right. */
    void check(Path folder) throws IOException {
        if (!isOn(folder)) {
            return;
        }
        String text = Files.readString(folder.resolve(NAME), ISO_8859_1);
        if (differsInOneByteFrom(text) && isIn(folder.resolve(COPY))) {
            LOG.log(Level.ERROR, "{0} is damaged, and will be written again from its copy", folder.resolve(NAME));
            return;
        }
        List<String> found = text.lines().toList();
        if (!WHOLE.matcher(text).matches() || found.size() != lines.size()) {
            throw new DamagedFolderException(folder.resolve(NAME) + " is not a whole label");
        }
        for (int i = 0; i < lines.size(); i++) {
            String own = lines.get(i);
            String kind = own.substring(0, own.indexOf(' '));
            if (!found.get(i).equals(own)) {
                throw new ForeignFolderException("%s is of another %s: it belongs to %s, and this is %s"
                        .formatted(folder, kind, found.get(i), own));
            }
        }
    }
}

package dev.tallowpay.store.folder;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The file in which a log or a state says whose it is, in lines such as {@code shard 2}. */
record Label(List<String> lines) {
    private static final String NAME = "identity";

    /** A state names no replica, because it travels as a snapshot. */
    static Label ofState(Seat seat) {
        return new Label(ofLog(seat).lines.subList(0, 2));
    }

    static Label ofLog(Seat seat) {
        return new Label(List.of(
                "cluster %016x".formatted(seat.cluster()), "shard " + seat.shard(), "replica " + seat.replica()));
    }

    static boolean isOn(Path folder) {
        return Files.exists(folder.resolve(NAME));
    }

    void putOn(Path folder) throws IOException {
        Folders.create(folder);
        Folders.replace(folder.resolve(NAME), (String.join("\n", lines) + "\n").getBytes(ISO_8859_1));
    }

    /** A folder without a label passes. */
    void check(Path folder) throws IOException {
        if (!isOn(folder)) {
            return;
        }
        List<String> found = Files.readAllLines(folder.resolve(NAME), ISO_8859_1);
        for (int i = 0; i < lines.size(); i++) {
            String own = lines.get(i);
            String kind = own.substring(0, own.indexOf(' '));
            if (i >= found.size() || !found.get(i).matches(kind + " \\p{XDigit}+")) {
                throw new DamagedFolderException(folder.resolve(NAME) + " does not name a " + kind);
            }
            if (!found.get(i).equals(own)) {
                throw new ForeignFolderException("%s is of another %s: it belongs to %s, and this is %s"
                        .formatted(folder, kind, found.get(i), own));
            }
        }
    }
}

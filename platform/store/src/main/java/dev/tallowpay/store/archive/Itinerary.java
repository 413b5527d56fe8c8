package dev.tallowpay.store.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The places that a replica has had the archive in, so that it can tell of a move back that was made while it was down.
 *
 * @param placeNames each once, and the latest last
 * @param specVersion of the view that named the latest
 */
record Itinerary(List<String> placeNames, long specVersion) {
    static final Itinerary NONE = new Itinerary(List.of(), 0);

    static Itinerary read(Path file) throws IOException {
        if (Files.notExists(file)) {
            return NONE;
        }
        List<String> words = List.of(Files.readString(file).split("\0", -1));
        return new Itinerary(words.subList(1, words.size()), Long.parseLong(words.getFirst()));
    }

    void write(Path file) throws IOException {
        Folders.replace(file, (specVersion + "\0" + String.join("\0", placeNames)).getBytes(UTF_8));
    }

    /** A view that is no later names a former place because it has gone back, and the archive has not. */
    boolean isMoveBack(ArchiveLocation place, long version) {
        String name = place.placeName();
        return version > specVersion
                && placeNames.contains(name)
                && !placeNames.getLast().equals(name);
    }

    Itinerary then(ArchiveLocation place, long version) {
        String name = place.placeName();
        return new Itinerary(
                Stream.concat(placeNames.stream().filter(other -> !other.equals(name)), Stream.of(name))
                        .toList(),
                version);
    }
}

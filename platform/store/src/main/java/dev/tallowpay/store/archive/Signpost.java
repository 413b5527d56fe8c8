package dev.tallowpay.store.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.files.Sha256;
import java.io.IOException;
import java.io.InputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * Says, in a place that a cluster's archive has left, where it went. Without one, the place would pass for the whole archive with
 * machines that have gone back to before the move, and with a restore. Its objects are numbered, and the last counts. Their folder is
 * named after the place, so a copy of them says nothing of the place that it is in. See journal/moves-of-the-archive.md.
 *
 * @param store has the place's objects
 */
public record Signpost(ObjectStore store, long cluster, ArchiveLocation place) {
    private static final int MOST_BYTES = 64 << 10;

    /** Empty unless the archive has left. */
    public Optional<ArchiveLocation> destination() throws IOException {
        return destinationAt(lastNumber());
    }

    /** It stays as it is if it says so already. To point at its own place takes it down. */
    void pointAt(ArchiveLocation destination) throws IOException {
        long last = lastNumber();
        if (!destinationAt(last).orElse(place).placeName().equals(destination.placeName())
                && !store.putOnce(
                        nameOf(last + 1), String.join("\0", destination.words()).getBytes(UTF_8))) {
            throw new IOException("another replica has just changed " + folder());
        }
    }

    String folder() {
        return HexFormat.of().toHexDigits(cluster) + "/moves/"
                + Sha256.of(place.placeName().getBytes(UTF_8));
    }

    /** 0 if there is none. */
    private long lastNumber() throws IOException {
        return store.list(folder(), "", Integer.MAX_VALUE).stream()
                .filter(name -> name.matches("\\d{10}"))
                .mapToLong(Long::parseLong)
                .max()
                .orElse(0);
    }

    private Optional<ArchiveLocation> destinationAt(long number) throws IOException {
        if (number == 0) {
            return Optional.empty();
        }
        try (InputStream object = store.get(nameOf(number))) {
            List<String> words = List.of(new String(object.readNBytes(MOST_BYTES), UTF_8).split("\0", -1));
            return Optional.of(ArchiveLocation.ofWords(words))
                    .filter(destination -> !destination.placeName().equals(place.placeName()));
        } catch (IllegalArgumentException e) {
            throw new IOException(
                    "the archive has moved, and its " + nameOf(number) + " is too damaged to say where", e);
        }
    }

    private String nameOf(long number) {
        return String.format(Locale.ROOT, "%s/%010d", folder(), number);
    }
}

package dev.tallowpay.store.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Follows the archive from place to place for one replica. It frees those who wait for the old place, and leaves a {@link Signpost}
 * there. That place may be down, or hang, so each has a thread, and a file keeps those that are still owed one across restarts.
 */
final class ArchiveMoves implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(ArchiveMoves.class.getName());
    private static final Duration LOOK_EVERY = Duration.ofMillis(200);
    private static final Duration LOOK_FOR_THE_FIRST_EVERY = Duration.ofSeconds(2);
    private static final Duration LONGEST_REST = Duration.ofMinutes(1);

    private final SegmentArchive archive;
    private final Path file;
    private final Path itineraryFile;
    private final long firstSpecVersion;
    /** The place in use, and those that are owed a signpost. */
    private final Set<ArchiveLocation> places = ConcurrentHashMap.newKeySet();

    private final Set<ArchiveLocation> beingPointed = ConcurrentHashMap.newKeySet();
    private Optional<ArchiveLocation> present;
    private Set<ArchiveLocation> saved = Set.of();
    private Itinerary itinerary = Itinerary.NONE;
    /** The place in use may still have a signpost, and no thread has been started to take it down. */
    private boolean arrived;

    private volatile boolean closed;

    ArchiveMoves(SegmentArchive archive, Path file) {
        this.archive = archive;
        this.file = file;
        itineraryFile = file.resolveSibling("archive-itinerary");
        firstSpecVersion = archive.specVersion();
        present = location();
    }

    void start() {
        Thread.ofPlatform().name("archive-moves").daemon().start(this::run);
    }

    /** It writes no file after this. */
    @Override
    public synchronized void close() {
        closed = true;
    }

    private Optional<ArchiveLocation> location() {
        return archive.settings().map(ArchiveSettings::location);
    }

    private void run() {
        load();
        present.ifPresent(places::add);
        arrived = present.filter(place -> itinerary.isMoveBack(place, firstSpecVersion))
                .isPresent();
        try {
            while (!closed) {
                long specVersion = archive.specVersion();
                location().ifPresent(now -> follow(now, specVersion));
                Thread.sleep(present.isEmpty() ? LOOK_FOR_THE_FIRST_EVERY : LOOK_EVERY);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void follow(ArchiveLocation now, long specVersion) {
        archive.leaveFormerPlace();
        arrived |= present.filter(before -> !before.placeName().equals(now.placeName()))
                .isPresent();
        present = Optional.of(now);
        places.add(now);
        places.removeIf(other -> !other.equals(now) && other.placeName().equals(now.placeName()));
        save();
        for (ArchiveLocation place : places) {
            if ((arrived || !place.equals(now)) && beingPointed.add(place)) {
                Thread.ofPlatform().name("archive-signpost").daemon().start(() -> point(place));
                arrived &= !place.equals(now);
            }
        }
        // Not before the signpost is down, so that a restart finds the move again.
        if (!arrived && !beingPointed.contains(now)) {
            save(itinerary.then(now, specVersion));
        }
    }

    /** At wherever the archive is by the time that this succeeds. */
    private void point(ArchiveLocation place) {
        try {
            for (long failures = 0; !closed && !tryToPoint(place, failures == 0); failures++) {
                Thread.sleep(Math.min(LONGEST_REST.toMillis(), LOOK_EVERY.toMillis() * (failures + 1)));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            beingPointed.remove(place);
        }
    }

    private boolean tryToPoint(ArchiveLocation place, boolean isFirstTry) {
        Optional<ArchiveLocation> destination = location();
        try (ObjectStore store = archive.visit(place)) {
            archive.signpostIn(store, place).pointAt(destination.orElseThrow());
            if (!location().equals(Optional.of(place)) && !destination.equals(Optional.of(place))) {
                places.remove(place);
            }
            return destination.equals(location());
        } catch (IOException | RuntimeException e) {
            LOG.log(
                    isFirstTry ? Level.INFO : Level.DEBUG,
                    "{0} will be told later where the archive is: {1}",
                    place.url(),
                    e.getMessage());
            return false;
        }
    }

    private void load() {
        try {
            if (Files.exists(file)) {
                Stream.of(Files.readString(file).split("\0", -1))
                        .gather(Gatherers.windowFixed(ArchiveLocation.WORDS))
                        .map(ArchiveLocation::ofWords)
                        .forEach(places::add);
                saved = Set.copyOf(places);
            }
            itinerary = Itinerary.read(itineraryFile);
        } catch (IOException | IllegalArgumentException e) {
            LOG.log(Level.WARNING, "Cannot read the archive''s former places in {0}: {1}", file, e.getMessage());
        }
    }

    private synchronized void save(Itinerary next) {
        if (closed || next.equals(itinerary)) {
            return;
        }
        try {
            next.write(itineraryFile);
            itinerary = next;
        } catch (IOException e) {
            LOG.log(Level.DEBUG, "The archive's itinerary will be saved later", e);
        }
    }

    private synchronized void save() {
        Set<ArchiveLocation> now = new LinkedHashSet<>(places);
        if (closed || now.equals(saved)) {
            return;
        }
        List<String> words =
                now.stream().flatMap(place -> place.words().stream()).toList();
        try {
            Folders.replace(file, String.join("\0", words).getBytes(UTF_8));
            saved = now;
        } catch (IOException e) {
            LOG.log(Level.DEBUG, "The archive's places will be saved later", e);
        }
    }
}

package dev.tallowpay.store.archive;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.control.state.StateMachine;
import dev.tallowpay.control.wire.LogPosition;
import java.io.IOException;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * A group's marks in the archive. Each is an empty object, whose name has the position with every bit flipped, so that the
 * latest is listed first. To keep listings short, a mark in {@code marks/} heads a folder of those that follow it. Every call
 * may take long.
 */
public final class MarkArchive {
    private static final int PER_FOLDER = 1_000;
    private static final int LISTED_BEHIND_A_STRAY = 100;

    private static final Pattern NAME =
            Pattern.compile("\\p{XDigit}{16}-\\p{XDigit}{16}-\\p{XDigit}{8}-\\p{XDigit}{8}");
    /** Sorts between the folders {@code after-…} and the marks. A bucket would page through all those folders, however many. */
    private static final String PAST_THE_FOLDERS = "b";

    private record Added(Optional<ArchiveLocation> place, LogPosition mark) {}

    private final SegmentArchive archive;

    private LogPosition head = LogPosition.getDefaultInstance();
    private int followers = PER_FOLDER;
    private volatile Added added = new Added(Optional.empty(), LogPosition.getDefaultInstance());

    public MarkArchive(SegmentArchive archive) {
        this.archive = archive;
    }

    public Optional<ArchiveSettings> settings() {
        return archive.settings();
    }

    public boolean exists() {
        return settings().isPresent();
    }

    /** Whether it is beyond all that were added to the present place through this object. */
    public boolean isNews(LogPosition mark) {
        Added last = added;
        return StateMachine.isAhead(
                mark, last.place().equals(place()) ? last.mark() : LogPosition.getDefaultInstance());
    }

    /** Does nothing unless it {@link #isNews}. */
    public synchronized void add(LogPosition mark) throws IOException {
        if (!isNews(mark)) {
            return;
        }
        Optional<ArchiveLocation> place = place();
        if (place.equals(added.place()) && followers < PER_FOLDER && mark.getTerm() == head.getTerm() && hasHead()) {
            archive.store().putOnce(folderAfter(nameOf(head)) + "/" + nameOf(mark), new byte[0]);
            followers++;
        } else {
            archive.store().putOnce(heads() + "/" + nameOf(mark), new byte[0]);
            head = mark;
            followers = 0;
        }
        added = new Added(place, mark);
    }

    /**
     * The origin if there is none. Any thread may ask.
     *
     * @throws MovedArchiveException if the archive has left this place
     */
    public LogPosition latest() throws IOException {
        requirePresentPlace();
        return latestIn(archive.store());
    }

    /** Throws {@link MovedArchiveException} if the archive has left the place that the view names. */
    public void requirePresentPlace() throws IOException {
        Signpost signpost = archive.signpost();
        Optional<ArchiveLocation> destination = signpost.destination();
        if (destination.isPresent()) {
            throw follow(signpost, destination.get());
        }
    }

    /** As far as the places can be read. */
    private MovedArchiveException follow(Signpost first, ArchiveLocation destination) {
        Set<ArchiveLocation> seen = new HashSet<>(Set.of(first.place()));
        ArchiveLocation place = destination;
        LogPosition mark = LogPosition.getDefaultInstance();
        while (seen.add(place)) {
            try (ObjectStore store = archive.visit(place)) {
                mark = latestIn(store);
                place = archive.signpostIn(store, place)
                        .destination()
                        .filter(next -> !seen.contains(next))
                        .orElse(place);
            } catch (IOException outOfReach) {
                break;
            }
        }
        return new MovedArchiveException(first, place, mark);
    }

    private Optional<ArchiveLocation> place() {
        return settings().map(ArchiveSettings::location);
    }

    private LogPosition latestIn(ObjectStore store) throws IOException {
        Optional<String> last = first(store, heads(), PAST_THE_FOLDERS);
        return last.isEmpty()
                ? LogPosition.getDefaultInstance()
                : parse(first(store, folderAfter(last.get()), "").orElse(last.get()));
    }

    /** An archive that has lost the head would hide its followers. */
    private boolean hasHead() throws IOException {
        String name = nameOf(head);
        return first(archive.store(), heads(), name.substring(0, name.length() - 1))
                .filter(name::equals)
                .isPresent();
    }

    /** It passes over the files that a person or a tool has left in the folder, however many. */
    private static Optional<String> first(ObjectStore store, String folder, String after) throws IOException {
        List<String> names = store.list(folder, after, 1);
        while (!names.isEmpty() && names.stream().noneMatch(NAME.asMatchPredicate())) {
            names = store.list(folder, names.getLast(), LISTED_BEHIND_A_STRAY);
        }
        return names.stream().filter(NAME.asMatchPredicate()).findFirst();
    }

    private String heads() {
        return archive.folder() + "/marks";
    }

    private String folderAfter(String name) {
        return heads() + "/after-" + name;
    }

    private static String nameOf(LogPosition mark) {
        return String.format(
                Locale.ROOT,
                "%016x-%016x-%08x-%08x",
                ~mark.getTerm(),
                ~mark.getIndex(),
                mark.getOpeningCrc32C(),
                mark.getChecksum());
    }

    private static LogPosition parse(String name) {
        return LogPosition.newBuilder()
                .setTerm(~HexFormat.fromHexDigitsToLong(name, 0, 16))
                .setIndex(~HexFormat.fromHexDigitsToLong(name, 17, 33))
                .setOpeningCrc32C(HexFormat.fromHexDigits(name, 34, 42))
                .setChecksum(HexFormat.fromHexDigits(name, 43, 51))
                .build();
    }
}

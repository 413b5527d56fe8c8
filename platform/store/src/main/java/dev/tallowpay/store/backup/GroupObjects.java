package dev.tallowpay.store.backup;

import com.google.protobuf.ByteString;
import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.files.Sha256;
import dev.tallowpay.store.api.v4.BaseCheckpoint;
import dev.tallowpay.store.api.v4.LogChunk;
import dev.tallowpay.store.api.v4.ObjectRef;
import dev.tallowpay.store.archive.SegmentArchive;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One group's continuous backup in an archive. Each object's name ends with its SHA-256, which every read checks. */
record GroupObjects(ObjectStore store, long cluster, int group) {
    private static final String CLUSTERS = "clusters";
    private static final String GROUPS = "groups";
    private static final String HOURS = "hours";
    private static final String BASES = "bases";
    private static final String STAND_INS = "stand-ins";
    private static final String PIECES = "pieces";
    private static final String VIEWS = "views";
    private static final String RECOVERIES = "recoveries";

    /** More than a chunk or a piece usually has. A larger object is checked before it is held, or a wrong one could fill the heap. */
    private static final int UNCHECKED_BYTES = 6 << 20;

    static List<Long> clustersIn(ObjectStore store) throws IOException {
        return store.list(CLUSTERS, "", Integer.MAX_VALUE).stream()
                .filter(name -> name.matches("\\p{XDigit}{16}"))
                .map(HexFormat::fromHexDigitsToLong)
                .toList();
    }

    static Set<Integer> groupsIn(ObjectStore store, long cluster) throws IOException {
        return store.list(groupsOf(cluster), "", Integer.MAX_VALUE).stream()
                .filter(name -> name.matches("\\d{1,9}"))
                .map(Integer::valueOf)
                .collect(Collectors.toSet());
    }

    private static String groupsOf(long cluster) {
        return HexFormat.of().toHexDigits(cluster) + "/" + GROUPS;
    }

    static long hourOf(long timeMs) {
        return Duration.ofMillis(timeMs).toHours();
    }

    /** Call before adding a chunk that ends in this hour. Folders cannot be listed, so empty objects name them. */
    void addHour(long hour) throws IOException {
        store.putOnce(CLUSTERS + "/" + HexFormat.of().toHexDigits(cluster), new byte[0]);
        store.putOnce(groupsOf(cluster) + "/" + group, new byte[0]);
        put(HOURS, Long.toString(hour), new byte[0]);
    }

    NavigableSet<Long> hours() throws IOException {
        return list(HOURS)
                .filter(name -> name.matches("\\d{1,18}"))
                .map(Long::valueOf)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    void add(ChunkName name, byte[] chunk) throws IOException {
        put(log(hourOf(name.untilMs())), name.text(), chunk);
    }

    List<ChunkName> chunks(long hour) throws IOException {
        return list(log(hour)).map(ChunkName::parse).flatMap(Optional::stream).toList();
    }

    LogChunk read(ChunkName name) throws IOException {
        return LogChunk.parseFrom(get(log(hourOf(name.untilMs())), name.text()));
    }

    /** Its bytes, unless it has more than these. */
    Optional<byte[]> readWithin(ChunkName name, int mostBytes) throws IOException {
        return getWithin(log(hourOf(name.untilMs())), name.text(), mostBytes);
    }

    void deleteHour(long hour) throws IOException {
        for (ChunkName chunk : chunks(hour)) {
            store.delete(path(log(hour), chunk.text()));
        }
        store.delete(path(HOURS, Long.toString(hour)));
    }

    void add(BaseName name, byte[] base) throws IOException {
        put(folderOf(name), name.text(), base);
    }

    /** Oldest first. */
    List<BaseName> bases() throws IOException {
        return checkpointsIn(BASES);
    }

    /** Oldest first. They are kept apart from the bases, among which {@code accept-loss} looks for the lost history. */
    List<BaseName> standIns() throws IOException {
        return checkpointsIn(STAND_INS);
    }

    private static String folderOf(BaseName name) {
        return name.timeline().equals(BaseName.STAND_IN) ? STAND_INS : BASES;
    }

    private List<BaseName> checkpointsIn(String folder) throws IOException {
        return list(folder)
                .map(BaseName::parse)
                .flatMap(Optional::stream)
                .sorted(Comparator.comparingLong(BaseName::timeMs).thenComparingLong(BaseName::index))
                .toList();
    }

    BaseCheckpoint read(BaseName name) throws IOException {
        return BaseCheckpoint.parseFrom(get(folderOf(name), name.text()));
    }

    void delete(BaseName name) throws IOException {
        store.delete(path(BASES, name.text()));
    }

    /** Its name begins with its base's time, which keeps a piece of an unfinished base from being taken for a stray. */
    String addPiece(long baseMs, String sha256, byte[] bytes) throws IOException {
        String name = baseMs + "-" + sha256;
        put(PIECES, name, bytes);
        return name;
    }

    /** Like the other two, it reads only the first byte of an object that has one. */
    boolean hasPiece(String name) throws IOException {
        return has(PIECES, name);
    }

    boolean has(ChunkName name) throws IOException {
        return has(log(hourOf(name.untilMs())), name.text());
    }

    boolean has(BaseName name) throws IOException {
        return has(BASES, name.text());
    }

    private boolean has(String folder, String name) throws IOException {
        try {
            store.get(path(folder, name), 0, 1);
            return true;
        } catch (NoSuchFileException e) {
            return false;
        } catch (IOException ofTheObjectOrTheArchive) {
            return isWhole(folder, name);
        }
    }

    /** Fails if the archive has lost it since it was added. */
    void requirePiece(String name) throws IOException {
        store.get(path(PIECES, name), 0, 1);
    }

    /** Fails if the archive has lost it since it was added. */
    void require(ChunkName name) throws IOException {
        store.get(path(log(hourOf(name.untilMs())), name.text()), 0, 1);
    }

    boolean hasWholePiece(String name) throws IOException {
        return isWhole(PIECES, name);
    }

    boolean hasWholeView(String name) throws IOException {
        return isWhole(VIEWS, name);
    }

    private boolean isWhole(String folder, String name) throws IOException {
        try {
            verify(folder, name);
            return true;
        } catch (DamagedArchiveException e) {
            return false;
        }
    }

    long verify(ChunkName name) throws IOException {
        return verify(log(hourOf(name.untilMs())), name.text());
    }

    long verify(BaseName name) throws IOException {
        return verify(folderOf(name), name.text());
    }

    long verifyPiece(String name) throws IOException {
        return verify(PIECES, name);
    }

    long verifyView(String name) throws IOException {
        return verify(VIEWS, name);
    }

    /**
     * Returns its size. An object that fails twice while the archive answers counts as damaged. That may be wrong, so it is only
     * for a caller that then sends more, never for one that gives something up.
     */
    private long verify(String folder, String name) throws IOException {
        try {
            return scan(folder, name);
        } catch (IOException first) {
            store.list(path(BASES), "", 1);
            try {
                return scan(folder, name);
            } catch (DamagedArchiveException e) {
                throw e;
            } catch (IOException e) {
                throw new DamagedArchiveException(path(folder, name) + " cannot be read: " + e);
            }
        }
    }

    private long scan(String folder, String name) throws IOException {
        MessageDigest digest = Sha256.digest();
        try (InputStream object = open(folder, name)) {
            long bytes = object.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
            requireChecksum(folder, name, HexFormat.of().formatHex(digest.digest()));
            return bytes;
        }
    }

    List<String> piecesBefore(long timeMs) throws IOException {
        return list(PIECES)
                .filter(name -> name.matches("\\d{1,18}-\\p{XDigit}{64}")
                        && Long.parseLong(name.substring(0, name.indexOf('-'))) < timeMs)
                .toList();
    }

    Optional<byte[]> readPieceWithin(String name, int mostBytes) throws IOException {
        return getWithin(PIECES, name, mostBytes);
    }

    void deletePiece(String name) throws IOException {
        store.delete(path(PIECES, name));
    }

    /** Returns its name. */
    String addView(ByteString view) throws IOException {
        byte[] bytes = view.toByteArray();
        String name = Sha256.of(bytes);
        put(VIEWS, name, bytes);
        return name;
    }

    ClusterState readView(String name) throws IOException {
        return ClusterState.parseFrom(get(VIEWS, name));
    }

    void addRecovery(long fromIncarnation, long timeMs) throws IOException {
        put(RECOVERIES, HexFormat.of().toHexDigits(fromIncarnation) + "-" + timeMs, new byte[0]);
    }

    /** For each incarnation of the cluster that {@code recover} has ended, the time from which this group went on without it. */
    Map<Long, Long> recoveries() throws IOException {
        return list(RECOVERIES)
                .filter(name -> name.matches("\\p{XDigit}{16}-\\d{1,18}"))
                .collect(Collectors.toMap(
                        name -> HexFormat.fromHexDigitsToLong(name, 0, 16),
                        name -> Long.valueOf(name.substring(17)),
                        Math::min));
    }

    byte[] readSegment(ObjectRef object, long offset, int bytes, Predicate<byte[]> check) throws IOException {
        String name = SegmentArchive.nameOf(object);
        try {
            byte[] read = store.get(name, offset, bytes);
            if (!check.test(read)) {
                throw new DamagedArchiveException(name + " does not match its checksum");
            }
            return read;
        } catch (NoSuchFileException e) {
            throw new DamagedArchiveException(name + " is missing");
        }
    }

    static String sha256In(String name) {
        return name.substring(name.lastIndexOf('-') + 1);
    }

    /** A name says what its bytes are, so an object with others is damaged, and is replaced. */
    private void put(String folder, String name, byte[] bytes) throws IOException {
        if (!store.putOnce(path(folder, name), bytes)) {
            store.delete(path(folder, name));
            if (!store.putOnce(path(folder, name), bytes)) {
                throw new IOException("the archive's " + path(folder, name) + " has other bytes than its name says");
            }
        }
    }

    private byte[] get(String folder, String name) throws IOException {
        byte[] bytes = get(folder, name, UNCHECKED_BYTES);
        if (bytes.length == UNCHECKED_BYTES) {
            bytes = get(folder, name, Math.toIntExact(scan(folder, name)));
        }
        requireChecksum(folder, name, Sha256.of(bytes));
        return bytes;
    }

    private Optional<byte[]> getWithin(String folder, String name, int mostBytes) throws IOException {
        if (mostBytes == Integer.MAX_VALUE) {
            return Optional.of(get(folder, name));
        }
        byte[] bytes = get(folder, name, mostBytes);
        if (bytes.length == mostBytes) {
            return Optional.empty();
        }
        requireChecksum(folder, name, Sha256.of(bytes));
        return Optional.of(bytes);
    }

    private byte[] get(String folder, String name, int mostBytes) throws IOException {
        try (InputStream object = open(folder, name)) {
            return object.readNBytes(mostBytes);
        }
    }

    private InputStream open(String folder, String name) throws IOException {
        try {
            return store.get(path(folder, name));
        } catch (NoSuchFileException e) {
            throw new DamagedArchiveException(path(folder, name) + " is missing");
        }
    }

    private void requireChecksum(String folder, String name, String sha256) throws DamagedArchiveException {
        if (!sha256.equals(sha256In(name))) {
            throw new DamagedArchiveException(path(folder, name) + " does not match its checksum");
        }
    }

    private Stream<String> list(String folder) throws IOException {
        return store.list(path(folder), "", Integer.MAX_VALUE).stream();
    }

    private String path(String... parts) {
        return HexFormat.of().toHexDigits(cluster) + "/" + group + "/" + String.join("/", parts);
    }

    private static String log(long hour) {
        return "log/" + hour;
    }
}

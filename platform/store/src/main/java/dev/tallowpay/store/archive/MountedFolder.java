package dev.tallowpay.store.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.archive.Upload;
import dev.tallowpay.files.Folders;
import dev.tallowpay.files.Sha256;
import dev.tallowpay.store.folder.DataFolder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An archive in a folder, which may be a mount point without its share. The replicas that are there when the cluster gets the folder
 * leave a sign in it, once two of their hosts have seen the same folder, and remember that. From then on, and for any later replica, a folder without the sign is an archive that is down.
 * Closing it fails the calls that are under way.
 */
public final class MountedFolder implements ObjectStore {
    /** Of a replica, which tries again. One call that hangs would else end its marks, its backup or its archiving for good. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final ObjectStore store;
    private final String sign;
    private final Path signFile;
    private final @Nullable Path memory;
    private final Supplier<Viewpoint> viewpoint;
    private final AbandonableCalls calls;
    private boolean remembered;

    private MountedFolder(ArchiveLocation location, long cluster, @Nullable Path memory) {
        this(location, cluster, memory, () -> Viewpoint.ONLY_HOST);
    }

    private MountedFolder(
            ArchiveLocation location, long cluster, @Nullable Path memory, Supplier<Viewpoint> viewpoint) {
        this.viewpoint = viewpoint;
        store = location.open();
        sign = signOf(cluster);
        signFile = Path.of(location.url(), sign);
        this.memory = memory;
        calls = new AbandonableCalls(memory == null ? null : PATIENCE);
    }

    /** A bucket needs no sign. */
    static ObjectStore open(ArchiveLocation location, DataFolder replica, Supplier<Viewpoint> viewpoint) {
        return location.isFolder()
                ? new MountedFolder(location, replica.seat().cluster(), replica.archiveSign(), viewpoint)
                : location.open();
    }

    /** For a command, which needs the replicas' sign and never leaves one. */
    public static ObjectStore openSigned(ArchiveLocation location, long cluster) {
        return location.isFolder() ? new MountedFolder(location, cluster, null) : location.open();
    }

    /**
     * For a restored replica, which has never seen the folder. If the cluster that it comes from has signed there, it will sign only
     * beside that one. This only reads the archive.
     */
    public static void inherit(ArchiveLocation location, long origin, DataFolder replica) throws IOException {
        if (location.isFolder() && location.hasValidPath() && Files.exists(Path.of(location.url(), signOf(origin)))) {
            try (var origins = new MountedFolder(location, origin, replica.archiveSign())) {
                origins.leaveSigningToOthers();
            }
        }
    }

    private static String signOf(long cluster) {
        return HexFormat.of().toHexDigits(cluster) + "/mounted";
    }

    void leaveSigningToOthers() throws IOException {
        Folders.replace(Objects.requireNonNull(memory), note());
    }

    private byte[] note() {
        return signFile.toString().getBytes(UTF_8);
    }

    void getToKnow() throws IOException {
        calls.run(this::mounted);
    }

    private synchronized void signOnce() throws IOException {
        byte[] note = note();
        if (!remembered
                && memory != null
                && (Files.notExists(memory) || !Arrays.equals(Files.readAllBytes(memory), note))) {
            if (Files.exists(memory) && Files.notExists(signFile)) {
                Path earlier = Path.of(Files.readString(memory));
                if (signFile.resolve("../..")
                        .normalize()
                        .equals(earlier.resolve("../..").normalize())) {
                    require(earlier);
                }
            }
            if (Files.notExists(signFile)) {
                requireShared();
                store.putOnce(sign, new byte[0]);
            }
            calls.requireOpen();
            Folders.replace(memory, note);
        }
        remembered = true;
    }

    /** A share has no sign at first either, but only one host sees a bare mount point. */
    private void requireShared() throws IOException {
        Viewpoint own = viewpoint.get();
        if (own.isOnlyHost()) {
            return;
        }
        String name = leaveName(own);
        if (store.list(hostsFolder(), "", Integer.MAX_VALUE).stream()
                .noneMatch(other -> other.length() == name.length() && !other.equals(name))) {
            throw new IOException(
                    "no other host has seen this archive's folder, so its share may not be mounted here. If it is, and the others are lost, create "
                            + signFile);
        }
    }

    private String leaveName(Viewpoint own) throws IOException {
        String name = Sha256.of(own.host().getBytes(UTF_8));
        store.putOnce(hostsFolder() + "/" + name, new byte[0]);
        return name;
    }

    private String hostsFolder() {
        return sign + "-on";
    }

    /** A replica that leaves the signing to others may still be the second host that they wait for. */
    private void vouch() {
        Viewpoint own = viewpoint.get();
        try {
            if (!own.isOnlyHost()) {
                leaveName(own);
            }
        } catch (IOException notWritable) {
            // The missing sign is what the caller hears of.
        }
    }

    @Override
    public boolean putOnce(String name, Upload contents) throws IOException {
        return calls.run(contents.bytes(), () -> {
            boolean right = mounted().putOnce(name, contents);
            mounted();
            return right;
        });
    }

    @Override
    public InputStream get(String name) throws IOException {
        return calls.stream(() -> mounted().get(name));
    }

    /** Callers check what they read, and need history even from a share that takes no sign. */
    @Override
    public byte[] get(String name, long offset, int bytes) throws IOException {
        return calls.run(bytes, () -> {
            try {
                return store.get(name, offset, bytes);
            } catch (NoSuchFileException e) {
                return mounted().get(name, offset, bytes);
            }
        });
    }

    @Override
    public List<String> list(String folder, String after, int limit) throws IOException {
        return calls.run(() -> {
            List<String> names = mounted().list(folder, after, limit);
            mounted();
            return names;
        });
    }

    @Override
    public void delete(String name) throws IOException {
        calls.run(() -> {
            mounted().delete(name);
            return name;
        });
    }

    @Override
    public void close() {
        calls.close();
        store.close();
    }

    private ObjectStore mounted() throws IOException {
        signOnce();
        if (Files.notExists(signFile)) {
            vouch();
            require(signFile);
        }
        return store;
    }

    private static void require(Path sign) throws IOException {
        if (Files.notExists(sign)) {
            throw new IOException(
                    "the archive is not mounted, since %s is missing. If the archive is lost for good, create that file to go on without what it had"
                            .formatted(sign));
        }
    }
}

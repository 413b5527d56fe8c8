package dev.tallowpay.store.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.archive.Upload;
import dev.tallowpay.files.Folders;
import dev.tallowpay.store.folder.DataFolder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An archive in a folder, which may be a mount point without its share. The replicas that are there when the cluster gets the folder
 * leave a sign in it, and remember that. From then on, and for any later replica, a folder without the sign is an archive that is down.
 */
public final class MountedFolder implements ObjectStore {
    private final ObjectStore store;
    private final String sign;
    private final Path signFile;
    private final @Nullable Path memory;
    private boolean remembered;

    private MountedFolder(ArchiveLocation location, long cluster, @Nullable Path memory) {
        store = location.open();
        sign = signOf(cluster);
        signFile = Path.of(location.url(), sign);
        this.memory = memory;
    }

    /** A bucket needs no sign. */
    static ObjectStore open(ArchiveLocation location, DataFolder replica) {
        return location.isFolder()
                ? new MountedFolder(location, replica.seat().cluster(), replica.archiveSign())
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

    synchronized void signOnce() throws IOException {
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
            store.putOnce(sign, new byte[0]);
            Folders.replace(memory, note);
        }
        remembered = true;
    }

    @Override
    public boolean putOnce(String name, Upload contents) throws IOException {
        boolean right = mounted().putOnce(name, contents);
        mounted();
        return right;
    }

    @Override
    public InputStream get(String name) throws IOException {
        return mounted().get(name);
    }

    /** Callers check what they read, and need history even from a share that takes no sign. */
    @Override
    public byte[] get(String name, long offset, int bytes) throws IOException {
        try {
            return store.get(name, offset, bytes);
        } catch (NoSuchFileException e) {
            return mounted().get(name, offset, bytes);
        }
    }

    @Override
    public List<String> list(String folder, String after, int limit) throws IOException {
        List<String> names = mounted().list(folder, after, limit);
        mounted();
        return names;
    }

    @Override
    public void delete(String name) throws IOException {
        mounted().delete(name);
    }

    @Override
    public void close() {
        store.close();
    }

    private ObjectStore mounted() throws IOException {
        signOnce();
        require(signFile);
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

package dev.tallowpay.node.control;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tallowpay.control.io.SavedFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * Random words that a replica leaves both beside its data and in the cluster's folder, at each start and with each spec. Versions
 * repeat after a rollback, and these do not. So they tell a disk that is merely later than the folder from one of a history that was
 * given up.
 */
record Stamps(SavedFile onDisk, SavedFile inFolder) {
    /** A copy of the folder that is older than all of these passes for one of another history. */
    private static final int MOST = 4096;

    /** Whether the disk was there when the folder got its last stamp. A folder without any has nothing against it. */
    boolean diskFollowsFolder() {
        List<String> folders = read(inFolder);
        return folders.isEmpty() || read(onDisk).contains(folders.getLast());
    }

    /** A disk that is new, old or foreign joins the folder's history. It gets the stamp first, so that it follows at every moment. */
    void add() throws IOException {
        List<String> all = new ArrayList<>(read(diskFollowsFolder() ? onDisk : inFolder));
        all.add(UUID.randomUUID().toString());
        byte[] text = String.join("\n", all.subList(Math.max(0, all.size() - MOST), all.size()))
                .getBytes(US_ASCII);
        onDisk.write(text);
        inFolder.write(text);
    }

    private static List<String> read(SavedFile file) {
        try {
            return file.read()
                    .map(text -> new String(text, US_ASCII).lines().toList())
                    .orElse(List.of());
        } catch (IOException damaged) {
            return List.of();
        }
    }
}

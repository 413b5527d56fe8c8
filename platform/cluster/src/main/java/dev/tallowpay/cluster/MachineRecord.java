package dev.tallowpay.cluster;

import dev.tallowpay.files.Folders;
import dev.tallowpay.files.UserState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The seats that have begun empty on this machine. It is kept in the user's state directory, where it outlasts a folder
 * that is replaced by the copy that was handed out for the first start.
 *
 * @param permit the name of the {@link Founding} permit that they began with
 */
record MachineRecord(String permit) {
    boolean has(Slot store) {
        return Files.exists(entry(store));
    }

    void add(Slot store) {
        try {
            Folders.create(UserState.dir());
            Folders.replace(entry(store), new byte[0]);
        } catch (IOException noStateDirectory) {
            // As in a read-only container. The other hosts remain as witnesses.
        }
    }

    private Path entry(Slot store) {
        return UserState.dir().resolve(permit + "-" + store.name());
    }
}

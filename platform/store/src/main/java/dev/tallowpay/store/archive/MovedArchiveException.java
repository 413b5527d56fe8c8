package dev.tallowpay.store.archive;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.control.wire.LogPosition;
import java.io.IOException;

/** The replica's view names a place that the archive has left. It counts as an archive that is down. */
public final class MovedArchiveException extends IOException {
    private static final long serialVersionUID = 1;

    private final LogPosition mark;

    MovedArchiveException(Signpost first, ArchiveLocation destination, LogPosition mark) {
        super(
                "this cluster has moved its archive from %s to %s, so run 'down', name that place in its topology, and run 'up'. Only if that is lost for good, delete %s in the old place"
                        .formatted(first.place().url(), destination.url(), first.folder()));
        this.mark = mark;
    }

    /** The group's latest where the archive went. The origin if it cannot be read there. */
    public LogPosition mark() {
        return mark;
    }
}

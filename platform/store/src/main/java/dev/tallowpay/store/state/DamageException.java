package dev.tallowpay.store.state;

import java.io.IOException;
import java.nio.file.Path;

/** A file of the archive is missing, or does not hold what was written. */
final class DamageException extends IOException {
    private static final long serialVersionUID = 1;

    DamageException(Path file, String what) {
        super(file + " " + what);
    }
}

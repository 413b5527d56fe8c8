package dev.tallowpay.store.table;

import dev.tallowpay.store.history.files.BadFileException;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Tells damaged data from a disk that fails. */
public final class Failures {
    /** How RocksDB's errors begin when the disk does not give the bytes of a file that is open. */
    private static final Pattern FAILED_READ = Pattern.compile("While (pread|reading file sequentially)");

    /** Neither Java nor RocksDB gives the number of the system's error, only its text. The launcher's locale keeps that in English. */
    private static final Pattern DISK_FAULT =
            Pattern.compile("No space left on device|Disk quota exceeded|Input/output error|Read-only file system");

    private Failures() {}

    /** Whether a failure is of a disk that is full or failing, and so may pass without a restart. */
    public static boolean isDiskFault(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(cause ->
                        DISK_FAULT.matcher(String.valueOf(cause.getMessage())).find());
    }

    /** Whether a failure means that stored bytes are wrong, missing or unreadable, and not that the disk is full, locked or forbidden. */
    public static boolean isDamage(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(cause -> cause instanceof DamageException
                        || cause instanceof BadFileException
                        || (cause instanceof RocksDBException rocks
                                && rocks.getStatus() != null
                                && isDamage(rocks.getStatus())));
    }

    /** RocksDB's Java binding has no name for "path not found", the only other kind of I/O error that files give. */
    private static boolean isDamage(Status status) {
        return status.getCode() == Status.Code.Corruption
                || (status.getCode() == Status.Code.IOError
                        && (status.getSubCode() == Status.SubCode.Undefined
                                || FAILED_READ
                                        .matcher(String.valueOf(status.getState()))
                                        .lookingAt()));
    }
}

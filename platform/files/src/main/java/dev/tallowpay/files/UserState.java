package dev.tallowpay.files;

import java.nio.file.Path;
import java.util.Optional;

/** Where a machine keeps what must outlast a cluster's folder. It may not be writable. */
public final class UserState {
    private UserState() {}

    public static Path dir() {
        return Optional.ofNullable(System.getenv("XDG_STATE_HOME"))
                .map(Path::of)
                .filter(Path::isAbsolute)
                .orElseGet(() -> Path.of(System.getProperty("user.home"), ".local", "state"))
                .resolve("tallowpay");
    }
}

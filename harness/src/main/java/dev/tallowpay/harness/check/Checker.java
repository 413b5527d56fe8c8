package dev.tallowpay.harness.check;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Judges a run from its record alone. */
public final class Checker {
    private Checker() {}

    /** Checks the parts found in the given output folders as one run. */
    public static Report check(List<Path> runFolders) throws IOException {
        if (runFolders.isEmpty()) {
            throw new IOException("no folder to check");
        }
        throw new UnsupportedOperationException();
    }
}

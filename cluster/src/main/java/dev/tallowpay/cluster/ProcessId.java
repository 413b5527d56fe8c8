package dev.tallowpay.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A process, told apart from any other that has had or will have its pid.
 *
 * @param birth the boot and the clock tick in which it started; unlike a start time, setting the clock does not move it
 */
record ProcessId(long pid, String birth) {
    // Fields of /proc/PID/stat, counted from the one after the command name.
    private static final int STATE = 0;
    private static final int THREADS = 17;
    private static final int START_TICK = 19;

    /** The process that has this pid now, unless it has ended and only waits for its parent to notice. */
    static Optional<ProcessId> of(long pid) {
        try {
            String stat = Files.readString(Path.of("/proc/" + pid + "/stat"), ISO_8859_1);
            String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
            // A zombie's ports and file locks are held until its last thread has gone.
            if (fields[STATE].equals("Z") && Integer.parseInt(fields[THREADS]) <= 1) {
                return Optional.empty();
            }
            String boot = Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id"))
                    .getFirst();
            return Optional.of(new ProcessId(pid, boot + "/" + fields[START_TICK]));
        } catch (IOException noSuchProcess) {
            return Optional.empty();
        }
    }

    static Optional<ProcessId> parse(String text) {
        String[] parts = text.split(" ", -1);
        return text.matches("[0-9]{1,9} \\S+")
                ? Optional.of(new ProcessId(Long.parseLong(parts[0]), parts[1]))
                : Optional.empty();
    }

    String format() {
        return pid + " " + birth + "\n";
    }

    boolean alive() {
        return of(pid).equals(Optional.of(this));
    }

    /** A handle is bound to the process that it was made for, so checking after making it leaves no gap. */
    Optional<ProcessHandle> handle() {
        return ProcessHandle.of(pid).filter(handle -> alive());
    }
}

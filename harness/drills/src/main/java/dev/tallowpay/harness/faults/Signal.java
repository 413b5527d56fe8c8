package dev.tallowpay.harness.faults;

import java.util.Collection;

/** Signals, sent without forking {@code kill}, so that a whole tier stops within a few milliseconds. */
enum Signal {
    KILL(9),
    TERM(15),
    CONT(18),
    STOP(19);

    private final int number;

    Signal(int number) {
        this.number = number;
    }

    /** A process that has already exited is passed over. */
    void send(Collection<ProcessHandle> processes) {
        // isAlive compares start times, so a reused pid is not signalled. It is slow, so it goes first.
        int[] pids = processes.stream()
                .filter(ProcessHandle::isAlive)
                .mapToInt(process -> Math.toIntExact(process.pid()))
                .toArray();
        for (int pid : pids) {
            int _ = Libc.kill(pid, number);
        }
    }
}

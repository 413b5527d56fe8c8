package dev.tallowpay.rpc;

import java.util.Map;

/** A tier's running code, as its process sees it. Called on the loop. */
public interface Role {
    /** Whether this node has finished starting. It says nothing of dependencies or load. */
    boolean ready();

    /** Facts for an operator: strings, numbers and booleans by name. */
    Map<String, Object> status();

    /** The operator's commands that only this tier knows. */
    default Console console() {
        return Console.NONE;
    }

    /** Stops taking work, finishes what it has, releases its files, and then runs {@code stopped}. */
    void stop(Runnable stopped);
}

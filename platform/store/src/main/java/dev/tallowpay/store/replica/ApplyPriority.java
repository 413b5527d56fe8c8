package dev.tallowpay.store.replica;

/** How the process shares its CPUs with the thread that applies the log. It is called on that thread. */
public interface ApplyPriority {
    ApplyPriority FIXED = _ -> {};

    /** In the background, nobody waits for this thread, and it should leave most CPUs to others. */
    void set(boolean background);
}

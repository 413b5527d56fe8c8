package dev.tallowpay.overload;

/**
 * The most by which the calls sent have outnumbered first attempts, over any span that ends now. It looks back at least
 * two windows of the bound, so that no window holds both what it has forgotten and what is sent next. Not thread-safe.
 */
final class Excess {
    private final double generation;
    private int firstAttempts;

    // Over the spans that begin in this generation of first attempts, and over those that begin in the last one too.
    private int recent;
    private int calls;

    /** The latest first attempt is set off only afterwards, against its own send if that follows at once. */
    private boolean unsent;

    private long firstAt;

    /** @param window how many first attempts a window holds at least */
    Excess(double window) {
        generation = 2 * window;
    }

    void firstAttempt(long now) {
        if (++firstAttempts > generation) {
            firstAttempts = 0;
            calls = recent;
            recent = 0;
        }
        add(unsent ? -1 : 0);
        unsent = true;
        firstAt = now;
    }

    void sent(long now) {
        if (!unsent || now != firstAt) {
            add(unsent ? -1 : 0);
            add(1);
        }
        unsent = false;
    }

    void add(int sent) {
        recent = Math.max(0, recent + sent);
        calls = Math.max(0, calls + sent);
    }

    int calls() {
        return calls;
    }
}

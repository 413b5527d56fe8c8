package dev.tallowpay.overload.admission;

import java.util.function.Consumer;

/** How a server finds out whether the callers whose traffic has fallen can still be reached. */
@FunctionalInterface
public interface RollCall {
    /** For a server that cannot. */
    RollCall NONE = (fellAt, allAnswered) -> allAnswered.accept(false);

    /**
     * Probes the connections of a sample of the requests from the three seconds before a fall. It is called again and again
     * for the same fall, while all answer.
     *
     * @param allAnswered is told once, on the controller's thread, within 1.5 s
     */
    void call(long fellAt, Consumer<Boolean> allAnswered);
}

package dev.tallowpay.overload;

/** The hashes of requests that were lately left without an answer. It may forget. */
public interface IntentionSet {
    boolean contains(long intention);

    void add(long intention);

    void remove(long intention);
}

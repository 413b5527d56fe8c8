package dev.tallowpay.store.state;

import dev.tallowpay.store.cold.Fetch;
import java.util.List;

/** What a leader's search has made of a command. */
public sealed interface Prepared {

    /**
     * The command as the log will hold it.
     *
     * @param inForce the search has read all of it, and met only fields that the format in force has
     */
    @SuppressWarnings("ArrayRecordComponent") // They are not compared.
    record Ready(byte[] command, boolean inForce) implements Prepared {}

    /** Run the fetches, and ask again. */
    record Cold(List<Fetch> fetches) implements Prepared {}
}

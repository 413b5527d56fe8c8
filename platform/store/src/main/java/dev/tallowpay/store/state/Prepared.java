package dev.tallowpay.store.state;

import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.requests.FlatCheckout;
import java.util.List;

/** What a leader's search has made of a command. */
public sealed interface Prepared {

    /** It can enter the log. */
    sealed interface Ready extends Prepared {
        /** As an entry that is not packed holds it. */
        byte[] command();

        /** Whether the search has read all of it, and met only fields that the format in force has. */
        boolean inForce();
    }

    /** A checkout that is logged in place of its request. */
    record Flat(FlatCheckout checkout) implements Ready {
        @Override
        public byte[] command() {
            return checkout.record();
        }

        @Override
        public boolean inForce() {
            return true;
        }
    }

    /** A request, with what the search has added. */
    @SuppressWarnings("ArrayRecordComponent") // They are not compared.
    record Searched(byte[] command, boolean inForce) implements Ready {}

    /** Run the fetches, and ask again. */
    record Cold(List<Fetch> fetches) implements Prepared {}
}

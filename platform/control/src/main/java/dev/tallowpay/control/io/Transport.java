package dev.tallowpay.control.io;

import dev.tallowpay.control.wire.Endpoint;
import dev.tallowpay.control.wire.Envelope;

/**
 * Carries envelopes between processes. Views hold secrets, so it must deliver an envelope only if both ends have proved a
 * link key that the other holds. That proof is the credential with which a host joins.
 */
@FunctionalInterface
public interface Transport {
    /** Never waits, and may lose the envelope. A name is resolved again whenever a dial fails. */
    void send(Endpoint to, Envelope envelope);
}

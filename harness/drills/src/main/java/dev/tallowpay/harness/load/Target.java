package dev.tallowpay.harness.load;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster, as a client sees it.
 *
 * @param gateways every gateway's URL, including slots that may be started later
 * @param tokenKey the bytes of the token key file
 * @param trustedCertificate the PEM file that {@code https} gateways are checked against
 * @param faultyLink whether a fault may hold up traffic to gateways on this machine, so that it has to be timed
 */
public record Target(
        List<URI> gateways,
        byte[] tokenKey,
        long openingCredit,
        @Nullable Path trustedCertificate,
        boolean faultyLink) {
    public Target {
        gateways = List.copyOf(gateways);
        Require.that(!gateways.isEmpty(), "there is no gateway to send load to");
    }
}

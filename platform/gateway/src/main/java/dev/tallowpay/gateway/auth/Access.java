package dev.tallowpay.gateway.auth;

import java.util.List;

/**
 * Who may call besides programs with the cluster's own tokens.
 *
 * @param corsOrigins as browsers spell them in the {@code Origin} header
 */
public record Access(List<Issuer> issuers, List<String> corsOrigins) {}

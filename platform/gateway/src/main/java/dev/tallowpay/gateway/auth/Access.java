package dev.tallowpay.gateway.auth;

import dev.tallowpay.domain.Requests;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Who may call besides programs with the cluster's own tokens, and who only so often.
 *
 * @param corsOrigins as browsers spell them in the {@code Origin} header
 * @param limits requests a second over all gateways, by subject
 * @param requiresOffers whether a checkout needs an offer
 */
public record Access(
        List<Issuer> issuers, List<String> corsOrigins, Map<String, Integer> limits, boolean requiresOffers) {
    public Access(List<Issuer> issuers, List<String> corsOrigins) {
        this(issuers, corsOrigins, Map.of(), false);
    }

    /** Why no caller can have this subject. */
    public static Optional<String> faultOf(String subject) {
        return Optional.ofNullable(Requests.subjectFault(subject));
    }

    /** What both allow. */
    public Access commonWith(Access other) {
        Map<String, Integer> lower = new HashMap<>(limits);
        other.limits.forEach((subject, limit) -> lower.merge(subject, limit, Math::min));
        return new Access(
                issuers.stream().filter(other.issuers::contains).toList(),
                corsOrigins.stream().filter(other.corsOrigins::contains).toList(),
                lower,
                requiresOffers || other.requiresOffers);
    }
}

package dev.tallowpay.gateway.auth;

import java.net.URI;
import java.util.Locale;

/**
 * An OpenID Connect provider whose tokens are accepted.
 *
 * @param issuer the {@code iss} of its tokens, to the letter
 * @param audience what their {@code aud} must include
 * @param role the only kind of caller that they make
 * @param accountNamespace with a token's {@code sub}, it decides the account; usually the issuer
 */
public record Issuer(String issuer, URI jwksUrl, String audience, Role role, String accountNamespace) {
    /** The kinds of caller, as a topology names them. */
    public enum Role {
        SHOPPER,
        MERCHANT,
        OPERATOR;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}

/**
 * The tokens of OpenID Connect providers. Verifying one costs many checkouts, so a loop only looks its hash up in the
 * {@link TokenCache}. One {@link Checker} thread verifies the rest, and callers take turns at it, so a flood of
 * forgeries cannot stop a loop.
 */
package dev.tallowpay.gateway.oidc;

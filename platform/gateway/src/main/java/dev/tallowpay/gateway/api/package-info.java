/**
 * The HTTP API. {@link Api} matches a request to its {@link Route}. A {@link Reading} authenticates it, reads it as an
 * attempt and submits that to the edge, and its {@link Exchange} answers. Each step is taken only if the request can
 * still be served or booked.
 *
 * <p>{@link Answers} alone chooses an {@code Outcome}. The body of a write's answer depends only on the stored result,
 * so a replay equals the first answer.
 */
package dev.tallowpay.gateway.api;

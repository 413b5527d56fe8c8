package dev.tallowpay.overload;

import org.jspecify.annotations.Nullable;

/**
 * When a caller who got no answer may return.
 *
 * @param ticket present if that return is booked
 */
public record Hint(long retryAfterNanos, @Nullable String ticket) {}

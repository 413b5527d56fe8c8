/**
 * Finds a replica that has applied an entry wrongly, which no checksum shows. Replicas compare digests of each run of
 * entries' {@link Effects}, and of a {@link Scan} of the whole state. Each reaches a {@link Verdict} on itself alone,
 * so the leader is no special case.
 */
package dev.tallowpay.store.digest;

/**
 * Decides whether a leader's history may be an old copy, and whether it is known to be one.
 *
 * <p>Raft makes up for one replica's disk. If two or more go back, the group forms again around an older log, and a key that
 * was paid would pay again. Only a witness that has not gone back can show that. Each knows the last write that it heard of:
 *
 * <ul>
 *   <li>the {@link dev.tallowpay.store.trust.Watermark} files, which replicas keep apart from their data and tell each other;
 *   <li>the control group, and the archive, which a leader in doubt asks in its {@link dev.tallowpay.store.trust.MarkCheck};
 *   <li>callers, whose word raises the watermark, and other groups, whose word is in the state's {@code Agreement}.
 * </ul>
 *
 * <p>A leader is <em>in doubt</em> if replicas of two seats have {@linkplain dev.tallowpay.store.trust.Restarts started} since
 * the history was last known to be whole. It stays so until it has heard the witnesses. It has <em>lost history</em> as soon
 * as any witness names a write that its log has gone on without, and until an operator accepts that. In neither state does
 * it decide a new key.
 *
 * <p>{@link dev.tallowpay.store.trust.Trust} joins these rules. It starts no thread, and is given its clocks, chance and
 * files, so {@code RecoverySimulationTest} runs it by seed.
 */
package dev.tallowpay.store.trust;

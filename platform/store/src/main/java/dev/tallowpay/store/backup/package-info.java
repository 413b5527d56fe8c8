/**
 * The continuous backup. A leader ships its committed log, and now and then a base from which to replay it. It
 * remembers nothing that it cannot read from the archive again, so any step may fail and any leader go on.
 *
 * <p>Nobody writes cuts. All groups' entries up to one time are consistent, so {@link ArchivedCluster} finds a time
 * that every group's log has passed. The same replay serves a restore, and a group that has lost history.
 */
package dev.tallowpay.store.backup;

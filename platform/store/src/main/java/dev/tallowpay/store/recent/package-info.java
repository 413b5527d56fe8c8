/**
 * The open segment: entries and keys since the last seal, in memory. {@link Past} joins it with sealed history.
 *
 * <p>Applying never reads sealed history, which may be slow or in an archive that is down. The leader searches that
 * first, with {@link Recall}, and logs what it found with the command.
 */
package dev.tallowpay.store.recent;

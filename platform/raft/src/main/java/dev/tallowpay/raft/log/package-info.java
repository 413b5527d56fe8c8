/**
 * Raft's log and ballot in append-only files. Start at {@link FileLog}.
 *
 * <p>One frame is written and synced at a time. So a crash can tear only the last frame, of which nobody was told, and
 * {@link Recovery} cuts it off. A bad frame with another after it had been synced, and is damage.
 */
package dev.tallowpay.raft.log;

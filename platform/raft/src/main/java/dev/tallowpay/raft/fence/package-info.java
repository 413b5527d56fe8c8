/**
 * Deadlines inside the log. A leader can pause between checking a deadline and appending, so every replica compares the
 * deadline with the entry's time, and skips a late command.
 */
package dev.tallowpay.raft.fence;

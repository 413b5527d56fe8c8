/**
 * Copies a state from a peer. The receiver pulls in rounds, and compares every block with the source's. So it keeps no
 * record of its progress, trusts nothing that it finds, and still resumes after any failure.
 */
package dev.tallowpay.raft.snapshot;

/**
 * Raft, with no threads, clock or I/O, so that simulations replay by seed. Start at {@link Raft}.
 *
 * <p>It departs from the paper in not trusting a disk. After every start a replica follows the rule of {@link Rejoin},
 * since an empty or old disk has forgotten votes and acknowledgements. Index and term do not tell copies of a log
 * apart, so {@link Marks} names its history.
 *
 * <p>Elections have pre-votes, members change by joint consensus, and a slow leader hands over by
 * {@link LeadershipTransfer}.
 */
package dev.tallowpay.raft;

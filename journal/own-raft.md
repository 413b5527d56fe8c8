# Our own Raft core, not SOFAJRaft

## The problem

The first design named SOFAJRaft 1.4.1. Three things spoke against it before any code was written. It loses acknowledged writes when a
voter returns with an empty or old disk (1,000 of 1,000 in an earlier trial), and the rule that prevents this belongs inside voting and
acknowledging, where a wrapper cannot reach and a simulation cannot follow. It wants protobuf 3 and Netty 4.1, beside our 4 and 4.2. And 120 store
processes must share one machine with 880 others. Against that, consensus code written in a day is where data gets lost. So the choice needed a
simulation that can be shown to find bugs ([rejoin-rule.md](rejoin-rule.md)), and a measurement to show that we gave up no speed.

## Measured

`experiments/raft-vs-jraft`: three processes on loopback, 128-byte commands offered inside the leader, every entry synced, a state machine that does
nothing, the same JVM flags and the same timeouts (400-500 ms, heartbeats every 50 ms). "Ours" is the store's real replica on its real links.
"Batched" gives JRaft our own packing rule, a round every 5 ms or at 256 KiB. CPU is summed over the three processes, with the generator and the JIT
compiler in it. Memory and threads are the largest process's. The machine was a shared 32-core VM at a load average of 40-80, so read ratios, not
absolute figures.

At 10,000 commands/s, the three side by side on four cores each; the range of four runs:

| | Ours | JRaft, batched | JRaft, one command an entry |
|---|--:|--:|--:|
| CPU-us a command | 70-77 | 114-123 | 154-187 |
| p50, ms | 5.3-5.8 | 5.1-5.6 | **1.9-2.2** |
| p99, ms | 10.7-13.6 | 11.2-16.0 | **8.3-12.1** |
| Resident MiB | 128-133 | 277-297 | 281-319 |
| Threads | 17 | 72-76 | 70-77 |
| SIGKILL of the leader to the next commit, ms | 467, 487 | 499, 701 | 586, 920 |
| SIGSTOP, ms | 478, 480 | 484, 893 | 612, 668 |

At the peak, with 8,192 commands outstanding, one at a time on eight cores; three runs, and two for the last column:

| | Ours | JRaft, batched | JRaft, one command an entry |
|---|--:|--:|--:|
| Commands/s | 678,000-707,000 | 408,000-595,000 | 147,000-181,000 |
| CPU-us a command | 3.7-4.0 | 7.2-7.6 | 18-19 |
| p99, ms | 23-24 | 27-60 | 92-165 |
| Resident MiB, of a 1 GiB heap | 711-770 | **543-669** | 629-712 |
| Leader lost to the next commit, ms | 511-516 | 597-872 | 6,510-6,522 |

JRaft without batching answers sooner, because it does not wait for company; that is our choice of spacing ([round-spacing.md](round-spacing.md))
more than a difference between the cores. An earlier trial on a quieter machine saw JRaft reach a million commands a second, so neither peak here is a ceiling. We did not look
into its 6.5 s failovers; it ran without snapshots, with over a million entries in its log.

## Decision

Our own core, for fixed groups of three. The fixed size is what keeps it small: one vote wins an election, the commit index is a median of three
numbers, and there is no change of membership. Two more things made it smaller than planned:

- **Snapshots are outside consensus.** A follower that cannot match the leader's oldest entry pulls a checkpoint and tells its core afterwards. The
  leader has no snapshot state at all. One tie remains: chunks carry the sender's term, since a replica that holds what a later term committed must not go
  on acknowledging an earlier leader.
- **The vote is a log record.** One write and one sync cover any mix of entries, truncations and votes, and there is no second file to keep in step.

What we gave up: years of other people's production use, learners, and groups of five.

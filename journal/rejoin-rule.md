# A replica asks both peers before it takes part

## The problem

Raft assumes that a disk remembers. Stop C, acknowledge writes on A and B, then bring B back with an empty or old disk: B and C are a majority that has
never heard of those writes. An empty disk can be noticed. An old one cannot, so any defence must run at every start.

## Options

Each option was run through the same 1,000 seeds of the simulation, with 100 faults a seed and never more than one disk lost at a time:

| Who must answer a replica that starts | Seeds that lose an acknowledged write | Price |
|---|--:|---|
| Nobody (plain Raft) | 222 | none |
| One peer, which makes a majority | 8 | none worth naming |
| Both peers | 0, and 0 of 30,000 (20.6 million entries, 183,000 elections, 192,000 lost disks) | with one replica down, a second that restarts waits for it |

The middle row is the tempting one, and it fails seldom enough to pass a casual test. The forgotten promise was made to one particular peer, and the other
need never have heard of it.

## Decision

Ask both, or since [members can change](membership.md), all the others; docs/store.md has the rule and its limits. It changed in four ways from the first proposal:

- **A floor, in place of a rule and an exception.** The proposal said "catch up before voting, except when the group would stay leaderless". Both halves
  are one condition: vote only for a log that reaches the best one reported. Nobody has to decide whether a group "would stay" leaderless.
- **The floor may fall.** A report includes entries that are not yet synced. If their only holder loses power, nobody can reach that floor. So a replica
  without a leader keeps asking. Without this, 10 of 4,000 seeds never recover.
- **No table of incarnations.** We expected to track each peer's incarnation and drop older messages, but random numbers have no order, and a disk that can
  roll back cannot keep a counter. It turned out that only answers need guarding: reports and votes echo the asker's number. A late acknowledgement from before
  the loss may still be counted, because its entry was in the leader's log when the leader reported, and so is under the floor.
- **"All three empty" is too strict for a new group.** A first leader that crashes before its opening entry spreads would leave two empty replicas
  that may never vote. So the test is that no log has ever held a command.

## Does the simulation find bugs?

It passed on its first run, which proves little. A script, since [moved into the tests](bugs/simulations-miss-planted-bugs.md), planted one bug at a time. With faults at random times, six of fifteen bugs went unnoticed. We
then aimed faults at the first milliseconds of each term, replayed old reports and votes at replicas that were asking for new ones, and judged each vote as a promise
instead of waiting for the damage:

| Planted bug | Seeds that caught it: first version, of 3,000 | Second, of 4,000 |
|---|--:|--:|
| No fence | 1,068 | 1,360 |
| A follower acknowledges before its sync | 169 | 242 |
| The leader counts itself before its sync | 47 | 63 |
| Reads are not confirmed | 62 | 43 |
| Votes below the floor | 29 | 35 |
| The leader's match index never goes back | 16 | 16 |
| Never asks again | 6 | 10 |
| Votes twice in a term | 1 | 5 |
| Stands below the floor | 2 | 1 |
| The reported term is not adopted | **0** | 28 |
| Reports from before the start count | **0** | 10 |
| The vote is not counted as spent | **0** | 2 |
| Counts as rejoined before the term is synced | **0** | **0** |
| Votes for an earlier run count | **0** | **0** |
| Commits an earlier term's entry by counting | **0** | **0** |

The last is a known way to lose data (figure 8 of the Raft paper), so a clean run of this simulation is evidence and no proof. Those three rules, and the two rarest of the
rest, have hand-driven tests in `RaftTest`.

# The scripts of fixed bugs, run again

`harness/finds/run-all` ran all 262 on 8d5550c9, four at a time on eight cores of a busy machine. **240 held, 6 showed their bug, and 16 could not run.** Those 22 were then looked into, and run again on later commits.

| Script | First result | Why | Now |
|---|---|---|---|
| `seats-commands-killed-at-each-step` | Showed | [A new bug](replace-host-forgets-its-host-when-killed.md). Its check also expected `replace` to remove the dead host. | Fixed and ported. That case holds. |
| `shape-K36-growth-out-of-memory` | Could not run | [A new bug](store-small-heap-runs-out.md) | Fixed. Holds with 1.5 million keys; 3.6 million were not tried. |
| `seats-apply-does-not-start-own-stores` | Showed | `apply` now leaves alone what `stop` ended, which the changelog had not said. | Ported. Holds. |
| `seats-two-replaces-end-a-shard`, `seats-stopped-move-empties-shard` | Showed | The commands now refuse or wait in other words, and the scripts did not take the way out that was left. No data was lost. | Ported. Both hold. |
| `clients-slow-token-counts-as-outage` | Showed | Starved cores, probably | Held unchanged on four cores of its own |
| `load-audit-turns-tickets-away` | Showed | It needs eight cores, and had four. | **Showed again** on four. See [the audit](../last-checks.md#the-outside-audit). |
| `record-K4-copied-folder-founds-again`, `ops-root-apply-stops-every-start` | Could not run | A folder has no token key until its cluster is founded. | Ported. Both hold. |
| `record-reopened-slots-come-from-half-a-copy`, `shape-K39-…`, `shape-K40-…`, `seats-killed-command-orphans-node` | Could not run | They waited for lines or processes that `apply` no longer has. | Ported. All hold. |
| `runbook-power-cut-empties-rotated-key`, `clients-grpc-held-message-is-closed`, `clients-grpc-refused-but-ran` | Could not run | No `mkfs.xfs`, and no network for Maven | Held with those |
| `record-waiting-top-ups-pass-the-bound`, `store-stuck-follower-fills-leader` | Could not run | Their load was too slow. | Held unchanged on four cores of their own |
| `load-K9-handshakes-fill-link` | Could not run | On busy cores its link was too narrow before the fault, twice. | **Could not run** |
| `record-K7-balance-saturates` | Could not run | Only one top-up in twenty of its flood was applied. The gateway dropped the connection after 11 million answers, three times, probably because the script never widens its receive window. | **Could not run.** `SavedStateTest` has its case. |
| `ops-renamed-host-cannot-apply-first`, `store-resident-memory-creeps` | Could not run | Their mechanisms are gone. | Deleted. `HostsTest` and `JvmCommandTest` stand for them. |

So of the 260 that remain, **257 have held, 1 shows its bug, and 2 could not run.** One of the 240, `ops-status-hides-unfinished-growth`, had passed on nothing. It is ported, and holds.

Most ran only on 8d5550c9. On 0e2a522e, whose product differs from the last code by a comment, the first 35 scripts of the archive, backups and the operator's commands were run again, and all held. Few ported scripts were run with `--control`.

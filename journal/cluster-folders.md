# Copied, edited and mixed cluster folders

## The problem

On 0.3.0, `down` on a copy of a running cluster's folder stopped the original. An edit of `opening_credit` reached whichever ledger restarted next, so one balance read both
100,000,000 and 5. Data and logs were readable by every user. All three came from trusting what a file says now about processes that started earlier, or elsewhere.

## Whose process is it?

| Option | Verdict |
|---|---|
| The folder's path in the pid file | A renamed folder loses its nodes, and pid files of 0.3.0 have none. |
| A lock that each node holds in the folder | Right for copies, but a test of it takes the lock, and it says nothing before the JVM is up. |
| **The process's working directory, from /proc** | Chosen. It is true from the fork, follows a rename, and holds for nodes of 0.3.0. |

`down` also asks the kernel for every node in that directory, so it needs neither the topology nor the pid files. Nodes reach their data and keys by relative paths for the same
reason: with absolute ones, a node whose folder was moved or deleted would write into whatever took its name.

## Which settings does a node run with?

The file that users edit is no longer the one that nodes start from. That settles one machine. Between machines, a check in the command alone would miss two hosts that start at once,
so the settings that change answers (opening credit, tier sizes, salt) are signed in the link handshake. The command's check remains, to say why links do not open.

Pinning the secrets' fingerprints in the folder was rejected: bringing one's own token key is legitimate. What is wrong is differing from the nodes that run. A launch is refused only if *no*
running node agrees, or one bad host would keep the good ones from restarting anything.

## What was tried

Each is in `ClusterFolderTest` or `SetupTest`, on real processes where any run.

| Case | Now |
|---|---|
| `status`, `stop`, `down` on a copy of a running folder | It has no nodes; the original runs on. |
| `up` on the copy | Its own ports and URL. |
| `up` with the original's `base_port`; `start` of a slot that is free in the original | Refused. The copy has the link key, and would have joined. |
| A running folder is renamed | Its nodes go on, and nothing appears under the old name. |
| `opening_credit` or a node count edited while running | `start` uses the old topology and says so; `up` refuses. |
| `topology.yaml` malformed, and a pid file deleted | `down` stops everything. |
| `opening_credit` changed while stopped, with data | Refused. It would change untouched balances, and no trial balance could hold. |
| `token.key`, `link.key` or `salt.key` overwritten while running | Nodes keep theirs. `up` and `start` refuse, and `status` warns. |
| `token.key` deleted while running, or 5 bytes long | Refused. 0.3.0 would have made a new one for the deleted. |
| One host with a foreign token key, link key or `tls/` | Refused, naming a node that differs. |
| A foreign `tls/node.key` or `tls/ca.pem` among the right files | Refused, before anything is asked. |
| Two hosts with different `opening_credit`, launched without the check | No links, and `up` names the host. |
| A umask of 022; a data folder that is a link; `chmod -R go+rX` | Closed, and closed again at the next start. |

## Limits

- Two hosts that start at the same moment with different token keys both run. `up` fails on both, but `run` has nobody to tell.
- A launch asks two nodes on each host, for half a second. If all are silent it goes ahead, and the handshake is what protects.
- A folder of 0.3.0 that was edited before its first `up` with this release is taken at its word.

## The price, and the command's own start

The check made `start` 0.5 s slower (1.8 and 2.0 s, against 1.3 and 1.5), nearly all of it loading classes. The command now has an AOT cache of its own, recorded by the JVM that trains the nodes'.
In alternating runs on `small`, `start` then took 1.7, 1.4 and 1.2 s against 1.9 and 1.5 for 0.3.0, and `up` 6.7, 7.1 and 5.1 s against 7.1 and 5.8: level again, and no better.
Picocli's classes are not in the cache, and about 2 s of `up` is the gateways' rehearsal.

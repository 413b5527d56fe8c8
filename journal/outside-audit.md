# An audit that has not read the code

## The problem

The harness and the product were written together, so they share assumptions: devices that speak HTTP/2 on a few connections,
run the client library's logic, and meet stalls of 4 or 10 s. `audit/` was written from the documents alone. Its only look at the
source was for the lines that its planted defects replace.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Client | HTTP/1.1 on asyncio, a connection for each request in progress, 600 requests/s a process | HTTP/2 is what the harness already covers. |
| Power loss | An ext4 image on a loop device, shut down without a flush, with an unsynced file as witness | `kill -9` keeps the page cache. |
| Cutting a node off | nftables on the ports that `ss` shows for its pid | A namespace for each node needs a multi-host topology and a command for each node. The price is that new connections within each side are blocked too. |
| Telling a starved machine | The generator's own lag in the same span | Nothing else was tried. On 12 cores shared with builds it reached 1 s; on 8 cores of its own the p99 is 2 to 20 ms in most rounds, but up to 250 ms while all 15 JVMs start at once. |

## It can fail

| Defect | Round | Money writes and events that did not match |
|---|---|---|
| `no-sync` | `power-loss` | 3,711 of 15,150 |
| `no-key-check` | `ledger-stall` | 747 of 16,740 |
| `trust-own-disk` | `lost-disks` | 1,471 of 21,136 |

## What it found

Its first three full runs, of about 290,000 requests each, found no lost, doubled or refused-but-applied write. They did find these:

| Fault | Measured |
|---|---|
| A refused close was booked behind the backlog | Hints of up to 30 s; a caller who obeyed them waited up to 35 s. After "Hold unseen retries across gateways and restarts, and never queue a close": 4.1 s. |
| After a freeze shorter than the deadline, the calls in the frozen node's socket were refused, late | Refusal p99 961 ms for a 1 s stall. A 4 s stall hid this, because there the same calls end as timeouts. Later: 3 ms. |
| Retries of what a frozen gateway had swallowed, or that restarted gateways had forgotten, passed as new | 1.23 and 1.46 at the store. Under 1.2 after the same commit as the closes. |
| A cold or thawed gateway refuses slowly | Refusal p99 of 120 to 880 ms |
| Calls that wait at a node whose route then fails are refused late | 53 of 793 refusals took up to 550 ms when a store leader was cut off. |
| When one of two gateways gets its clients back, callers that were still connecting arrive on top of new ones | 1.3 to 1.4 for a second |

Trying the API by hand found three more. A key sent in quotes was another key when closed in quotes, so a paid order could be
reported `not_applied`. A top-up for `shopper:ann` paid an account of that whole name. A cursor beyond the end of a feed was accepted.

## A wrong guess

The first check of closes counted from the end of the last fault before the answer. With a fault every 13 s, that excused any
wait: it reported 10.3 s for a run in which a close took 45 s. It now adds up all the time between the rounds.

# What limits the reference system

The reference is awaregh/Failure-Recovery-Patterns-in-Microservices at commit 364ef5a: a gateway and orders, payments and
inventory services in Python, on PostgreSQL and Redis. The figures here were measured before this design was drawn up and
have not been rerun. They come from eight cores of a shared AMD EPYC VM, load generator included, over loopback, with one
process a service and windows of 10 to 15 s; most are single runs. None of its code is used here.

As shipped it confirmed no order at all: an insert in inventory always failed, after the customer had been charged. Its
outbox also published nothing. Everything below is with those two lines repaired.

## The bottleneck

An outside reading blamed the outbox poller, its locks and the small database pools. All three exist. None sets the ceiling.

| Build | Orders/s | CPU-ms an order |
|---|---|---|
| Repaired | 62 (47 to 67 in three runs) | 31 |
| Outbox poller turned off | 63 | |
| Pools of 50 connections in place of 10 | 67 (66 to 73) | |
| One TLS context reused | 259 (237 to 261) | 10 |
| The same, with pools of 50 | 242 | |

The orders service has one thread, and makes a new HTTP client for every call. Each client loads the certificate bundle,
4.6 ms of CPU, for traffic that is not even encrypted. A profile had 62% of its samples there, with that process at 99% of
a core and the databases at 14%. Removing that one cost gave 4.2 times the throughput, and the same thread was then the
limit again.

The poller is a second, lower limit, on notifications only. It drained 95 events a second when idle and 3 to 8 under full
load, so its backlog grew from about 30 orders a second. A second worker made it no faster: 1,000 events were sent about
1,880 times.

## What removes each limit here

| There | Here |
|---|---|
| A new client and connection for each call | Long-lived multiplexed links. What one turn of a node's loop has for a peer leaves in one write. |
| Every order passes one thread | Gateways, pricing nodes and ledgers hold nothing that another needs, so there can be any number. The store is sharded by caller. |
| An order is several transactions in several services; killing one left orders charged and pending | One transaction on one shard holds the key, the debit, the order and the outbox entry. |
| Events leave one at a time | Parcels of up to 1,000, with a stream for each pair of shards. |
| A second worker sends duplicates, and the receiver forgets them on restart | The receiver stores each stream's sequence number together with the effect. Relays may overlap freely. |
| Fixed connection pools | No pools. Concurrency limits follow queueing delay. |
| A 10 s pause tripped a fixed 30 s breaker: 31 s to recover | A stall is probed, and ends with the first answer. |
| Retries in each layer and the client: 3.0 times the attempts at the gateway for 29 s | Only the device retries, at a time that the gateway books from a budget. |
| The key was dropped at the gateway and missing from retries: 20 orders charged twice in one pause | The key reaches the store, is scoped to its caller, and is decided with the effect. |
| Clients got 503 for confirmed orders; expired requests were charged | `refused` and `unknown` are different answers. Deadlines are checked at every tier and before the log append. |

The lesson we took is that a fixed cost on every call outweighed all of the architecture, and that only a profile showed
it. The two systems do different work (that one also reserves stock), so the ratio of their CPU costs is a rough guide only.

# 1,000 processes on one machine: not reached

## Goal

`thousand` should start within 90 s in under 100 GiB, and pass `ledger-stall` at 70% of its capacity.

## What happened

Two runs, each on 20 of the machine's 32 cores, with 4 ms between turns and a 60 s warm-up. It has not been run on all 32.

| | First run | With idle pings every 15 s in place of 2 s |
|---|---|---|
| Took writes after | 84 s | 129 s, with a build sharing the cores |
| Memory of the nodes | about 55 GiB | 54 GiB |
| Offered | 5,000/s | 3,000/s |
| Good answers | 150 to 600/s | 40 to 400/s |
| Links | 110,000 | 96,000 |
| Sockets in TIME_WAIT | 192,000 | 4,000 |

The cores were full before the fault began, so neither run says anything about the stall; both were stopped before their check.
In the second, gateways used 2.8 cores, pricing 6.4, ledgers 2.7 and stores 4.5, for about 150 checkouts a second.

## What we learned

- **Wrong guess: lanes keep the links constant.** They do for checkouts. But a pricing node follows the catalog of every shard, over
  a link to each replica, so that alone is 480 x 120 links.
- Late pongs on idle links caused redials, which made more pongs late. Rarer pings ended the churn of sockets, and did not help goodput.
- What is left is a cost for each node and link, not for each request: a tick every 25 ms that visits every link, and price polls,
  all in code too rarely run to stay in any cache.

## What to try next

Pass the catalog from one pricing node to the next within a lane, so that few nodes poll the store; keep a link only to a shard's
leader; and tick only the links that have calls in flight.

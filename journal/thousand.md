# 1,000 processes on one machine: it starts and serves, but fails the stall

## Goal

`thousand` should start within 90 s in under 100 GiB, and pass `ledger-stall` at 70% of its capacity. The first two are met, and the third is not.
The figures that stand are in [performance.md](../docs/performance.md).

## The runs

| Build | Cores | Took writes after | Under load |
|---|--:|--:|---|
| 0.1.0 | 20 | 84 s, 129 s | 40 to 600 good answers a second, of 3,000 to 5,000 |
| 0.1.0 | 32, idle | 58 s | Held 500/s for one 1 s trial, at 57 CPU-ms a checkout; the search was stopped after 170 s |
| Links that rest, teams of 12 | 24 | 174 s | 1,700 to 1,900 good of 3,000/s, p50 1 s |
| Teams of 4; `up` resumes its probes | 24 | 51 s | 770 to 950 good of 1,500/s, p50 1 s |
| Relays on the lanes' first ledgers; slower digests | 32, idle | 51 s, 48 s | Capacity 666/s, at 27 CPU-ms a checkout |

One run each. So 0.1.0 was mostly short of cores, and the gain in capacity is not established; what fell is the CPU spent.

## What we learned

- **Wrong guess: lanes keep the links constant.** They do for checkouts. But a pricing node follows the catalog of every shard, over
  a link to each replica: 480 x 120 links. With [shifts](shifts.md) on one machine, only 40 nodes do.
- **Wrong guess: the timers were the fixed cost.** Links are now ticked only while they wait for something, and that was not enough. With no traffic but `up`'s probes,
  the cluster still took 9 cores: gateways 3, stores 3, pricing and ledgers 1 each. A gateway wakes every 10 ms so that it can date its input, and
  a store every 50 ms for Raft. At 460 checkouts a second it takes 16.
- **`up` took 174 s with most cores idle.** It asked each gateway about 40 shards in a row, and began again at the first after any refusal, such as
  that of a first call down a path whose link is still being made. It now goes on from where it was.
- **Overload feeds itself.** At 1,500/s on 24 cores the gateways took 5 to 7 cores, stores 7, ledgers 3 and pricing 3. Each unanswered request
  is news for all 160 gateways, which run at a higher priority than the tiers that would answer it. The news now gathers for 80 ms in place of 20; that was not measured alone.
- **Settlement outnumbers checkouts.** With 1,560 streams, nearly every credit travels alone: 110,000 calls for 57,000 checkouts, and about as many rounds of replication.

## Why the stall fails

At 466 a second, each of the 6,400 pairs of gateway and shard sees one call in 14 s. A gateway needs eight unanswered calls on a route to see a stall, so it
sees none; 14% of the attempts timed out. Retries are funded by each gateway's own first attempts, three a second. Only 86% of the
stalled checkouts finished, and the gateways saw 1.24x. The tiers behind them, where the traffic meets, stayed at 1.16x. Before the stall 1.4% of the
checkouts were not answered well, with a p99 of 27 ms; the cause was not traced.

## What to try next

Judge stalls and fund retries by lane, or by row of gateways, where a route is too quiet to judge alone. Let a gateway sleep until input comes, and
date it by the kernel's time stamp. Let one ledger carry all quiet outboxes, so that one delivery serves 40 streams.

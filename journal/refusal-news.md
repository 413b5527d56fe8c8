# Who must hear of a refusal

## The problem

Every gateway was told every refused key, so that [an unmarked retry](unmarked-retries.md) is recognised wherever it lands. That is refusals times gateways.
With 160 gateways a refusal moved 1,900 bytes and wrote to 160 tables. And all tables held the same million keys, which a 4 s stall overfills from 250,000 checkouts a second.

## Options

| Option | Cost of a refusal with 160 gateways | |
|---|---|---|
| Tell all | Measured below | What we had. It stays for callers who mark nothing. |
| A home gateway for each key | A look-up and a round trip for every attempt that looks new, refused or not. Each gateway has 500 requests a second for 159 homes, so nothing batches: four frames, about 36 µs. | [Estimated](slots-at-any-gateway.md#where-the-booking-lives), and no cheaper than telling all. Not built. |
| Tell a sample of the keys | Fewer records, but as many messages, since hardly a digest would be empty. It can count false first attempts, and cannot say which they are. | Not built. |
| **Tell nobody of callers who carry tickets, until one is caught without** | No bytes | Chosen. |

A caller who sends both `Attempt` and `Patience-Ms` speaks our protocol, so it should mark its retry and bring its ticket. The table is then needed only if it does neither.
That needs no sampling to find out: of a crowd that picks gateways at random, one retry in 160 returns to the gateway that refused it. That gateway warns the others, and each
then sends what it had withheld, and tells everything for 90 s. With up to 8 gateways everything is always told.

## Figures

The real edges in virtual time on one thread (`EdgeBench`), 500 requests a second at each gateway, all refused for 4 s. CPU is that of all gateways for one refusal, without sockets,
TLS or HTTP. Median of three, on a busy 32-core EPYC.

| Gateways | Unmarked callers, and formerly all: CPU-µs | Bytes between gateways | Our client: CPU-µs | Bytes |
|--:|--:|--:|--:|--:|
| 2 | 1.6 | 12 | 1.1 | 12 |
| 8 | 3.7 | 84 | 2.9 | 84 |
| 40 | 10.8 | 467 | 1.9 | 0 |
| 160 | 37.6 | 1,873 | 2.0 | 0 |

In the last row one thread goes round 160 tables of 8 MiB, which probably explains the difference from the first.

A crowd that looks like our client, always claims a first attempt, and hops between 11 or 40 gateways stays under 1.2x behind them (`CoordinatedEdgeTest`).

## What it does not do

- Stock clients' refusals still cost in proportion to the fleet.
- False first attempts pass between the first one's return and the news, which is three hops. The test's messages take 1 ms; on a slow network more would pass.
- A caller who avoids the gateway that refused it is never caught. It gains no more than it would with a new key.

# Recognise unmarked retries by key, and hold the rate only after a gap

## Problem

A foreign client marks no retry and may pick a new gateway each time. The tiers behind the gateway must stay under 1.2x
all the same, and our own clients must not lose their place to it.

## Options

- **Hold**: for 30 s after trouble, treat unmarked traffic above the earlier rate as retries.
- **Recognise locally**: each gateway remembers the keys that it left without an answer.
- **Recognise everywhere**: gateways also send each other the 8-byte hashes of those keys.
- **Both**: recognise everywhere, and hold only after a gap in arrivals, for as long as the gap.

Measured with the real edge code in virtual time (`CoordinatedEdgeTest`, one seed): 1,000 checkouts/s a gateway, half
from clients that return every second at a random gateway. Each cell is the worst 1 s ratio behind the gateway, and the
share of our own clients' stalled checkouts that finish. In the last column the whole crowd is foreign.

| Design | 4 s stall, 4 gateways | 11 gateways | Rude half always claims `Attempt: 1` | Claims a retry, with an old ticket | Clients cut off 10 s |
|---|---|---|---|---|---|
| Hold | 1.20; 100% | 1.19; 100% | 3.07; 98% | 1.19; 79% | 8.87 |
| Recognise locally, hold after a gap | 2.37; 99.5% | 3.01; 98.8% | 2.37; 99.5% | 1.19; 87% | 3.11 |
| Recognise everywhere | 1.18; 100% | 1.18; 100% | 1.18; 100% | 1.19; 100% | 10.79 |
| **Both** | 1.18; 100% | 1.18; 100% | 1.18; 100% | 1.19; 100% | 1.19 |

The first row is the commit "Try holding the rate in place of recognising keys"; the next commit reverts it. Its hold
after a gap lasts only as long as the gap, which is too short when refused retries are not remembered. The other two
losers each leave out one line of the winner.

## Choice

Both. Recognition is exact and does not mistake honest growth for retries, but it cannot know a request that never
reached a gateway. The hold covers exactly that case, and can be brief, because each such retry is unknown only once.
A hold alone also has to believe `Attempt: 1`, or it would punish our own clients.

The hold has since been [merged with two others](return-account.md#one-hold), and lasts until the missing requests have come.

## Wrong guesses

- **The book was the target, not the budget.** The first version booked each intention at most once *for each gateway*.
  The bound held, but rude clients took a slot at every gateway and never used it: they finished 100% and our clients
  82 to 89%. Now an intention that any gateway has turned away is booked again only against its valid ticket.
- We first meant to remember every key, answered ones too. That would throttle honest replays, which are how callers
  reconcile. The cost is a limit that docs/promises.md states: sending a key twice without waiting for a refusal is not
  recognised.
- **The hold was first kept by each gateway alone, in memory.** The audit broke it twice on a real cluster. With one
  gateway frozen and killed, the retries of what it had swallowed reached the other as new (1.23x at the store); with all
  gateways restarted, none knew the earlier rate (1.46x). Gateways now report their demand along their row ten times a
  second and hold the row's total, and each saves that total to a file. In the same model, seven such faults stay at
  1.175 to 1.188. A blind ramp on a cold gateway was the other idea; we did not build it, because no one slope is both slow
  enough for a quiet gateway and quick enough for a busy one.

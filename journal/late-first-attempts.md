# First attempts that arrive in a bunch

## The problem

Two faults on the callers' link put more than 1.2 times the organic calls on pricing for a second, with hardly a retry among them.

**A cut from one of two gateways heals.** The audit's worst window had 1,135 new requests, 148 retries, and 282 first attempts whose callers had waited half a
second to connect to the cut gateway and then gone to the other. That gateway had seen no gap, so it held nothing.

**A delay ends.** All that was on the wire lands at once. A gateway cannot see a request's time on the link, and there is no gap just before the bunch.

## What was done

| Worst window at pricing | Virtual time, 2,000/s | Real processes |
|---|--:|--:|
| Cut: a hold for each gateway alone | 1.27 | 1.29 (audit, 1,200/s) |
| Cut: one hold for the row | 1.18 | |
| Cut: the row's total taken from before the silence, and arrears | 1.04 | 1.13 (audit) |
| Delay of 200 ms, 400 ms, 1 s: before | 1.22, 1.41, 2.0 | 1.201 (200 ms, 25,500/s) |
| The same, with arrears | 1.05, 1.06, 1.06 | 1.05 |

The row's total was too high at first. The returning gateway added its own old rate to its neighbour's present one, which by then included the same callers.
Marked attempts are held only once the silence ends. During it they cannot surge, and a hold would turn chance peaks into walk-ins.

For the delay, three ideas were dropped without building them. Refusing any clump would refuse honest bursts. A shorter gap for `SurgeHold` fails because
its hold lasts as long as the gap, and the delay may last far longer. TCP's round-trip time says nothing on a connection that carries one request. `Arrears`
uses what the gateway does know: how many requests it has been short of since a silence. No more than that many can be late, which also bounds the harm to
honest growth. Silence is measured up to a request's earliest arrival, so the gateway's own pauses do not count.

`Arrears` and both holds have since become [one](return-account.md#one-hold), on the principle of the first.

## What it costs

At 25,500/s the healed cut never broke the bound (1.03), since that generator's devices keep their connections. There the row's hold first made things worse:
the dead backlog counted as the cut gateway's demand, and took the share of its neighbour's live callers. Recovery went from 0.1 to 0.4 s, and refusal p99 from 37 to
124 ms. Stale requests now count towards no hold, which gave 0.3 s and 78 ms.

# A gateway rehearses before it opens its port

## The problem

Refusals are promised within 100 ms. After a restart of the gateways they took 240 ms in the outside audit at 1,200 requests a second, and 609 ms in a
drill at 25,500 (`small`, 12 cores). That drill's series showed why. The ports opened 0.4 s after launch, and for the next 0.9 s one call reached pricing: the
gateways were loading classes and interpreting, every request was over 150 ms old when read, and all were dropped as stale. Serving began only after some
22,000 refusals had compiled the code. The start-up cache holds classes and profiles, but no machine code.

## Options

| Option | Result |
|---|---|
| Admit gradually | Not built. The gateway was already refusing everything; it was the refusals that were slow. |
| Call the API's methods in a loop | Not built. It would leave sockets, both codecs and the link to pricing cold. |
| Made-up requests through the real gateway | Not built. They would reach pricing, the metrics and the retry book. |
| **A second gateway and a stand-in for pricing in the same process, over loopback** | Chosen. It shares only code, and its timers end with its loops. |

The first version played one connection at a time, and got through 1,100 to 3,800 requests in its second, much of it waiting. That was enough for the
audit (16 ms). With nine connections at once it gets through 3,400 to 6,800. A gateway also dials its pricing nodes meanwhile.

| All gateways killed | Before | With a rehearsal of 1 s |
|---|--:|--:|
| Refusal p99 at 25,500/s | 609 ms | 5 ms |
| Recovery, from launch | 1.4 s | 1.3 s |
| Refusal p99 in the audit's `tier-crashes` | 240 ms | 16 ms |

One run each. Two guesses were wrong: that 5,000 requests would be far too few for 12,700 a second, and that the second would be added to recovery. It had been
spent all along, in front of the callers.

A gateway also collects its garbage just before it opens its port. Its first collection under load used to copy the 15 MB that the start had built, which took 25 to 60 ms of its first 100.

## What is left

- The rehearsal is bounded by time, so a machine with no CPU to spare gets little from it. With all 15 processes starting at once on 12 cores (the audit's
  `kill-all`) the first version played 550 requests. Refusals there took 211 and 350 ms, in runs whose generator itself lagged by 74 and 106 ms.
- TLS was not rehearsed at first: see [tls-engine.md](tls-engine.md).
- On 8-core virtual machines the fault matrix showed 1.26 at the gateway tier, a second or two after all gateways had crashed. It was not there before the rehearsal, and
  one run of the 4 s case on 12 cores did not reproduce it (1.08, refusal p99 37 ms). An untested explanation: callers who were locked out return as 7% more attempts, and a
  gateway that refuses many books its full sixth on top of them.

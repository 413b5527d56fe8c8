# What a gateway does with a backlog

## The problem

A gateway that is frozen for 4 s at 85% of capacity wakes to 68,000 requests on some 650 new connections. About 38,000 of their callers are still
waiting, and refusals are promised within 100 ms of the thaw. A healed link delivers the same.

The first answer, in [saturated-gateway.md](saturated-gateway.md), was to hang up on connections unread. It also fired under plain overload, where half the
callers met silence, and it took a proxy's fresh requests down with the old ones.

All figures are single runs of `small` on an 8-core virtual machine (AMD EPYC), with both gateways frozen for 4 s under 34,000 checkouts a second.

## Options

| What is done with the backlog | Refusal p99 | Attempts of those 4 s that got no answer |
|---|--:|--:|
| Hang up on it (earlier passes of the matrix, at 25,000 to 37,000 a second) | 112 ms | nearly all |
| Skip what is cancelled, newest connections first; authenticate the rest and give tickets | 676 ms | 53% |
| The same, but refuse before the token and give no ticket | 330, 333 ms | 53% |
| The same, on a build with warmer code and gateways ahead of other tiers for the CPU | 182 ms | 51% |
| **The same for 50 ms; then reset the remaining streams** | 61, 62 ms | 87%, 76% |

The 51% are callers who had timed out before the thaw, and no design reaches them.

**The last two rows are a real trade, and the fourth is better for the callers concerned.** They hear `refused` within 200 ms, where the fifth leaves
half to three quarters of them `unknown`. Both kinds come back by the same rule, so no checkout is lost by it, but a caller in doubt has a key to close. The fifth was
chosen because the promise binds: the contract puts a bound on refusals, and counts requests caught in flight among the timeouts, whose share every report
gives. The commit before "Bound the time that a woken gateway spends on its backlog" is the fourth row.

Answering everybody in time was the aim, and profiles ruled it out. A refusal that reads only the headers costs 2 to 2.5 µs, so 38,000 take 85 ms, and
setting up their 350 connections takes 40 more, on the one thread that also serves fresh traffic. A decoder just for this case might have saved 60 ms.
Devices with a connection each would be ten times worse.

## The parts

- **Cancelled requests are skipped.** A caller that times out resets its stream, and the reset lies further on in the same socket. The gateway looks ahead
  for it, and then only keeps HPACK's table in step. We had believed that no frame could be skipped.
- **Connections are taken up newest first**, 16 a turn. In arrival order the callers who still wait are last, and a fresh one is behind them all.
- **TLS handshakes are rationed the same way, always**, 3 a turn at first ([now 8](tls-engine.md)). After a thaw the audit saw a gateway with TLS stand still for 200 to 500 ms at a time, as HTTP/1.1 callers
  reconnected together. The handshakes were inferred to be the cause, not profiled.
- **A stream is reset, not its connection**, and with `CANCEL`, since client libraries send a `REFUSED_STREAM` again at once.
- **A healed link is treated like a thaw.** After a 10 s hold its backlog trickles in, so resets come too late to be seen ahead. Refusing it all gave 356 ms;
  the 50 ms rule 132; and reading at most 256 KiB of a connection in a turn, in place of 1 MiB, 62.
- **Tickets are rationed when the gateway is behind.** With a tenth of a core, authenticating and booking everybody (6 µs) fell seconds behind: 320 ms. Booking 2,000
  a second and refusing the rest unread gave 37 ms with no timeouts. Load alone never gets as far as a reset.

## Surprises

- **The first 100 ms went to the kernel.** The profile showed the loop off the CPU for half the time while it accepted, and the outside audit saw a hole of 300 ms
  at only 1,200 requests a second. We blamed cold code. It was the table of file descriptors: in a process with threads, each doubling waits for an RCU grace
  period, 16 and 31 ms in a ten-line test. `DescriptorTable` now grows it at start.
- **The generator was as slow as the gateway.** Its two loops needed longer than the limit to decode 70,000 answers, which no device waits for. It now dates an answer
  when it reads it. The first version of that let new requests overtake the reply to a PING, so the gateway took 9,000 fresh ones for backlog.
- Requests that the generator had queued behind a hanging dial showed up as slow refusals at the end of a delay (160 ms, then 68).

## The final build

The matrix's twelve gateway cases at 31,600 a second, once each: refusal p99 was 60 and 91 ms after freezes of 4 and 10 s, 21 and 18 under a CPU quota, and at most 86 for faults on the link.
`silent-gateway` and `all-gateways-silent` passed on three seeds, at 55 to 61 ms. At 38,000 a second, another machine had 186 and 164 ms after `drop`, which [starved-gateway.md](starved-gateway.md) traces.

## What is left

- Twice, `hold` took 11 and 14 s to recover when it came 15 s after a 10 s `delay`. The tier behind was held flat at 70 to 85% of the organic rate while it had room, so the hold on surges
  seems to have learned too low a usual rate. Requests that are cancelled, reset or refused unread never reach it.
- Connections that were open before the pause are read in the kernel's order, not newest first.
- Over HTTP/1.1 a cut link cannot be told from a quiet one, so its backlog is refused in full.
- Nothing protects a gateway that is sent more than it can refuse unread.

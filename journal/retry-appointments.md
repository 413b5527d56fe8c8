# Retries are appointments, at a sixth of first attempts

## Problem

No tier may see more than 1.2 times its organic load, yet a checkout that met a 4 s stall should still finish. A device
calls once in 25 s, so any budget that it keeps itself is always full.

## Options

From a model made before the system (Poisson arrivals, no queues, one seed); worst 1 s ratio, and the share of a 4 s
stall's checkouts that finish within 30 s:

| Scheme | Ratio | Finished |
|---|---|---|
| Three jittered retries from each device | 2.74 | 96% |
| A shared budget, spent at the moment of refusal | 1.14 | 4% |
| Appointments at 15% | 1.15 | 99.9% |
| Appointments at 18% | 1.18 | 100% |

results-0.3.0.md has the same choice measured on the real system.

## Choice

Appointments, at 1/6. The share is squeezed from both sides:

- Slots that fall inside the stall are wasted and booked again, so the last caller waits about `D x (1/s + 1 - s)`. With the
  150 ms that detection adds, 30 s of patience needs `s` of 0.16 or more.
- A window of 1,000 Poisson arrivals varies by 3%, and a hiccup of 20 ms moves another 2% into the next second.

**A ticket is good only where it was issued.** The starting design signed tickets with the cluster's secret. "Once" would then
need shared state, and "on time" shared clocks. With a key for each process both are exact and local. The price is that a
load balancer should keep a caller on one gateway.

**One book for each flow and shard.** A book for the whole gateway would drain one shard's backlog at 2.7 times that shard's
load, just as it recovers. The price is chance: a small book can overflow while its neighbour has room.

## What the real system added

- At 49,000 checkouts/s the ratio reached 1.196, against 1.169 to 1.176 at 21,000: pauses bunch first attempts on top of a
  full book. Calls that waited 15 ms longer than usual now displace retries (`BurstGuard`).
- Slots were first laid end to end at the rate of the moment. [Overlapping faults broke that](return-account.md).
- **Wrong guess: a gateway with traffic has budget.** Budgets are per flow, but the allowance for a quiet system looked at the
  whole gateway. In a run of checkouts alone, a refused attempt to close a key was a retry that nothing funded, and took 26 s.
  Then the audit found that its hint came from the same book, up to 30 s away. A close is now never a retry.

## A second chance

In `compare-4s` at 76,000 and 83,000 a second we lost 8 and 2,109 stalled checkouts, where a rival with no book lost 4 and 1. A hiccup displaces booked retries, and those were booked
again at the far end of the book, in the last moments of their patience. A second hiccup there left them nothing.

We modelled the book alone: 60,000 first attempts a second, a 4 s stall, 30 s of patience, and hiccups that displace some of a second's retries. Each cell is the mean loss of 240,000, and the seeds of
12 that lost nobody.

| Open part of a page | Patience to spare | Calm | Some hiccups | Many | Median wait, calm |
|--:|--:|---|---|---|--:|
| 96% | 0 | 0; 11 | 36; 7 | 630; 0 | 14.6 s |
| 96% | 3 s | 0; 12 | 45; 8 | 2,717; 0 | 14.3 s |
| 92% | 0 | 1; 9 | 2; 7 | 210; 2 | 15.1 s |
| **92%** | **2 s** | 0; 12 | 0; 12 | 1,267; 1 | 14.8 s |
| 88% | 2 s | 0; 12 | 0; 12 | 164; 8 | 15.3 s |

88% is better in the model, but room that is kept and not used goes to walk-ins, and they then passed the 2% that `AppointmentsTest` allows them. With many hiccups the choice loses twice as many as
before; we took that for losing nobody in the usual case.

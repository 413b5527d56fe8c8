# A cold pricing tier passes on a bunch

## What was seen

`cold-restart` kills every pricing node for 4 s at 70% of capacity. It passed on three seeds in 0.2.0. Now, on `small` and three 8-core virtual machines, one for each seed:

| Commit | Worst ratio at the ledgers or the store, seeds 1 to 3 |
|---|---|
| `bc1c6f2` | **1.256**, **1.204**, **1.225** |
| `ad8c93e`, where C2 starts earlier | 1.183, **1.252**, 1.196 |

The gateways and pricing stayed under 1.18. Within 200 ms of its return the tier is sent all that the gateways take, retries included. For 300 to 400 ms it passes on little, and good answers take 170 to 210 ms at the
median. Then it catches up: for some tenths of a second the ledgers get up to 50,000 calls a second, on a base of 28,000 to 32,000. Refusals do not rise meanwhile, so few retries [give their place](bunched-calls.md) to the late calls.

We did not bisect. Three changes since 0.2.0 fit: gateways queue for 200 ms before they shed, a new peer earns its calls faster, and only fresh retries make room for a hiccup.

## Options

A restarted tier gathered about 240 ms of calls, in sockets, in waits for prices and for a CPU, and over two hops. No one node saw a wait long enough for its siding, and displacing every retry makes room for only 170 ms.

| Option | |
|---|---|
| Go back to shedding at 40 ms | Not built; see [deep-queue.md](deep-queue.md) for what that costs. |
| Pace what each inner node sends | Not built. A cold node knows no usual rate, and held calls fill the limits above it. |
| A short limit after every stall | Not built. A tier that was only frozen is warm, and a hiccup would cost it refusals. |
| **After a stall in which nobody was there, gateways allow 100 ms of their former traffic in flight, for 3 s** | 1.178 to 1.190 in six runs on three machines; recovery in 0.6 to 4.0 s. |

The price is refusals in those seconds: 82 to 97% of the checkouts that met the fault finished. Those six runs also limited inner nodes, which was taken out again: a node that works in shifts has no steady rate to go by.

## The rest of the pass at `bc1c6f2`

`rolling-restart` passed on all three seeds, with refusal p99 at 52, 77 and 68 ms. `power-loss` passed on two, recovering in 4.0 and 3.3 s. The third applied only 74% of its checkouts before the fault,
took 13.6 s, and had a refusal p99 of 105 ms.

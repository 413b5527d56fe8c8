# A cold pricing tier passes on a bunch

This is an open fault, found too late to mend and measure in 0.3.0.

## What was seen

`cold-restart` kills every pricing node for 4 s at 70% of capacity. It passed on three seeds in 0.2.0. Now, on `small` and three 8-core virtual machines, one for each seed:

| Commit | Worst ratio at the ledgers or the store, seeds 1 to 3 |
|---|---|
| `bc1c6f2` | **1.256**, **1.204**, **1.225** |
| `ad8c93e`, where C2 starts earlier | 1.183, **1.252**, 1.196 |

The gateways and pricing stayed under 1.18. Within 200 ms of its return the tier is sent all that the gateways take, retries included. For 300 to 400 ms it passes on little, and good answers take 170 to 210 ms at the
median. Then it catches up: for some tenths of a second the ledgers get up to 50,000 calls a second, on a base of 28,000 to 32,000. Refusals do not rise meanwhile, so few retries [give their place](bunched-calls.md) to the late calls.

We did not bisect. Three changes since 0.2.0 fit: gateways queue for 200 ms before they shed, a new peer earns its calls faster, and only fresh retries make room for a hiccup.

## The rest of the pass at `bc1c6f2`

`rolling-restart` passed on all three seeds, with refusal p99 at 52, 77 and 68 ms. `power-loss` passed on two, recovering in 4.0 and 3.3 s. The third applied only 74% of its checkouts before the fault,
took 13.6 s, and had a refusal p99 of 105 ms.

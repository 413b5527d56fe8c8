# Slack under the bound

## The problem

A full book is 1.167 times the first attempts, which leaves 3.3 points. Anything else that moves attempts from one second into another uses them up.

| What moved | Worst window before | Cure |
|---|--:|---|
| Tickets that crossed a slow link, on top of later ones when the delay ended | 1.224, real | Invite at 60% while the link may be slow |
| First attempts that waited for a connection through a 10 s hold: 3.7% of a second's traffic | 1.206, real | Invite at 60% for 2 s after a silence |
| Devices without a connection, whose resent SYNs all got through as a cut healed | 1.42 to 1.83, the audit | The client asks for room first (below) |
| Keys sent twice at once | Over 1.2 in light traffic, real | Replays are subtracted from the share |
| 160 gateways, each with its own allowance for a quiet system | 1.22, simulated | One allowance for the fleet |
| Chance: under a delay, a window's arrivals are not its organic requests | 1.27, simulated | Pass on fewer retries then, in light traffic |
| A second silence took a rate that unmarked retries of the first had swollen | 1.85, simulated | A silence does not age the earlier rate |
| Unmarked retries after a power cut, which had emptied the unsynced file of the usual rate | 1.42, the audit | Sync it whenever the rate has moved by 1% |

## Slack always, or when needed

A thinner book at all times was [tried before](return-account.md#silent-callers-four-designs), and left `ledger-stall` at 91.8% finished. So the book is thinned only on a sign: a silence, a shortfall that
stays, or a new process. The 2 s after a silence cost 0.13 s of traffic in slots, which later callers can still fill.

A delay, a full book and a stall together, as in `NetworkFaultsTest`; 400 simulated seeds at each rate:

| Calls/s | Seeds over 1.2, before | Worst | Finished | After | Worst | Finished |
|--:|--:|--:|--:|--:|--:|--:|
| 300 | 2 | 1.268 | 50% | 0 | 1.168 | 44% |
| 1,200 | 17 | 1.234 | 53% | 0 | 1.176 | 47% |
| 3,000 | 1 | 1.203 | 55% | 0 | 1.154 | 48% |

So the bound costs six or seven points of finished calls there.

## A connection that had to wait

A gateway cannot stop these attempts: they count as they are sent. The client can, because it knows that its connection took as long as a resent SYN. A shorter limit on connecting would do the same, but would
shut out a device on a slow link for good. So the client sends nothing on that connection, asks for room, and then sends however long connecting takes. With its callers rewritten from the docs, the audit measured 1.173 and 1.179.

It is not a whole cure. In one of 17 plays of a healed cut the gateways got 1.323: the gateway that was back was busy with its backlog, did not reply within twice its neighbour's time, and 210 callers
failed over on top of the new ones. A longer wait for that reply is the obvious next step, and has not been tried.

## Wrong guesses

- **"Never end a hold by count while the link may be slow."** That cured the delay, and refused 3,797 requests of an honest rise where the test allows 400. The cause was the rate: at 300 a second its median is off by
  more than the 2.5% that the count allowed for. The allowance now grows as traffic thins.
- **"A starved ledger's refusals are slow because they wait for the end of its turn."** Sending each at once showed no clear gain in five pairs of runs, on machines too full to tell. It was not kept.
- **"Forty storms are enough."** They had two faults and 2,000 calls a second or more. Of 1,500 with up to three faults and 150 calls a second or more at each gateway, 19 failed. Eight still do.

## What is still open

| Case | Simulated |
|---|--:|
| Of 12 gateways, some are silent during another fault. A hold sees only its row. | 6 of those 8, up to 1.26 |
| Gateways crash within 15 s of a held link and a fault behind them. The old book had given its first seconds to callers who had gone, so the new process sees no ticket holders, and books on top of those who come later. | 1 of the 8, 1.225 at the gateways; 7 without the 2 s of caution |
| A third fault, a delay, 4 s after a held link, with foreign clients | 1 of the 8, 1.208 |
| A gateway with under 40 calls a second watches for no silence, and one with under 100 misses a delay of 200 ms. | 1.4 for a delay; a held link lets all through at once |
| A delay that lasts over 20 s ends unwatched. | 1.31 |

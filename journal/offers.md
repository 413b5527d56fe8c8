# Offers

A shopper's device wrote its own checkout, so it could leave out tax and shipping, and no discount or commission could be had. The shop's server must fix these terms.
Storing them would make every purchase two writes, the first on one operator's shard. So the gateway signs them, and stores nothing. [Card orders](card-orders.md) has the store's side.

## Which key signs

| Option | Result |
|---|---|
| The cluster's salt | It never changes, so offers would outlive rotations. But every node and every backup has it in the clear, and a leak could not be mended. |
| The token key itself | A signed text could be both a token and an offer, if a parser ever slipped. |
| A third key | Another file, rotation and procedure for lost hosts. |
| **A key derived from each token key** | Only gateways have it, it rotates with that key, and the two kinds of signature have nothing in common. |

Retiring a key then ends its offers, which is right after a leak. A restore does the same, so an offer that was paid after the cut cannot pay again, [even if the old key is brought back](bugs/links-kit-revives-offers-and-tokens.md).
But a paid offer must still replay. An offer whose signature fails is therefore not refused at the gateway, if it names its caller and its key: it goes to the store as a write that rejects an open key.
The fingerprint covers the offer's text, so only the very text that paid gets the 201. A key's version in the offer would spare forgeries that trip, but a forger can name a retired version, so it was left out.
A plain checkout under `offers: required` goes the same way, and so replays if it paid before the switch.

The store refuses a token of a retired key even through a gateway that has not heard of the retirement. It does not do so for an offer's key. Revoking an operator's tokens does not end its offers either. [Format 8](warrants.md) mends both.

## Once, whatever the key

The first idea was to decide the checkout under the offer's id, whatever key it came with. Then closing the key that was sent says `not_applied` of an attempt that paid, which breaks `refusal_final`.
Recording both keys needs a second row for each checkout. So any other key is refused with 400, and "at most once" is the ordinary rule of keys.

The id is a UUID of version 4. One of version 7 would date the checkout by its offer, and a shopper who thought for a minute would look like a late retry. Both clients send `Began-Ms`.

## One operator, all shoppers

To admission, an offer is its shopper's quote, and a funding counts for its order. Otherwise the shop's server would be the heaviest caller of every sale, and offers would stop with its shard.
The price is that an offer's body is parsed before the gateway can refuse it. The guess at a crowd's merchant, which reads no more than a body's `merchant`, does not see into an offer; the fair share behind it does.

## Older nodes

A pricing node of format 6 skips fields that it does not know. Given terms as a field of `checkout`, it would have dropped a fee in silence. So gateways refuse offers until format 7 is in force, and send them as an operation of their own.

## The drill

The generator follows each offer with its checkout, and each card order with a mock processor and a funding. A card order has three sides, so the checker gives the shopper's events the funder's amounts, and then pairs them as before.
`MarketplaceCheckTest` plants 17 errors in money, fees, units and the feed.

### An eased workload

The first draft failed with 1.66 and 1.90 at the store, when the mock answered all at once after a hang. The mock was then made to catch up at three times its pace, the rates were cut, and the growth went to three groups. That broke our rule, and no run passed for it: three were void on shared cores.
All of it is restored. The first draft was never committed, so its rates are worked back from its 2,900 requests a second. It had 275,924 writes, and the restored one has 274,243. Two faults lay behind it.

### The checker cut a burst in two

The store's calls around the end of the second hang, in the first restored run:

| Step of 100 ms | New fundings | Organic calls | Sent |
|---|--:|--:|--:|
| 128.0 s | 969 | 3,064 | 1,400 |
| 128.1 s | 0 | 179 | 389 |
| 128.2 s | 9 | 163 | 1,003 |
| 128.3 s | 9 | 185 | 275 |

Fewer calls were sent than the requests stood for, and yet the window from 128.1 s had 1.63. No system can pass that rule, short of delaying a burst for seconds: one that comes at the end of a step has all its calls in the next.

| Rule | Verdict |
|---|---|
| Date the later calls at the funding's answer | Windows that end inside the burst then fail in its place. |
| Count a call's base in every window that its request touches | Looser for all traffic, since a call is allowed for twice. |
| Hand a funding's second and third call on to the next step while they are unsent, for 0.5 s | The first try, and a wrong guess at the cause. In the next run the first calls crossed the step too, and the ledger had 1.40. It would also have excused steady fundings that a short stall lets go at once. |
| **Hand on any call of a burst while it is unsent** | Built, and [taken out again](../experiments/funding-bursts). |

A burst is a step with more fundings than the second before it. Only those count whose first attempt is answered within a second. The base is moved and never grows, so an earlier window loses what a later one gains, and a run without such a burst is judged exactly as before.
A model-run review found it sound, and **not as strict as the promise's words,** which count a call with its request. So the checker keeps the old rule, the drill fails by it, and the manual states that as a limit. Both ratios are given below.
What the new rule did not see is a burst that a fault holds up for under a second. One call too many, a slow burst, a resent one and a short stall each still broke its bound.

### A funding that had waited paid for one call

The window of 1.207 was the product's fault. The spare was counted in requests, and a funding makes three calls. While a backlog has the same mix as new traffic, that cancels out. When it is mostly fundings, the store gets up to 1 + 3 x 0.18.
The first restored run had 1.198 as the burst's retries came, with the ledger at 1.12, and `QueuedStepsTest` had 1.50. A funding is now charged for its later calls, as a top-up is for its wait.
A checkout of a limited product has two calls and the same fault. No answer tells the gateway of its second call, so that is a known issue.

### Runs

All have seed 1 and eight cores of their own. Steal is the whole machine's; those cores showed up to 50%. In none was anything wrong in money, fees, units or the feed.

| Run | Steal | Writes | Store, by the old rule | By the new | The rest |
|---|--:|--:|--:|--:|---|
| 1, before fundings paid | 5% | 274,243 | 1.63 | 1.198 | Failed by the old rule. All else held, with a recovery of 14.6 s. |
| 2 | 4% | 272,505 | 2.54 | 1.158 | Failed by the first try at a rule. All else held, with a recovery of 6.7 s. |
| 3 | 24% | 294,910 | 1.94 | 1.199 | Void: the growth took over 70 s. Recovery failed, and 97.7% of the shop's requests finished. |
| 4 | 20% | 298,714 | 1.52 | 1.189 | Void in the same way, with 97.5%. |

Runs 1 and 2 pass when their histories are checked by the new rule, but that was made from them. **No run has yet passed by a rule that was fixed before it.** Run 1's 14.6 s came from dips of up to half a second as slots moved, after the crash of a giver.
The four-second stall cost 266 checkouts in run 1 and 916 in run 2, whose p50 was 52 ms before any fault against 21. How much of that is the fundings' new charge is not known.

`MarketplaceDrillTest`'s scenario passed four runs of four on such cores, at 12 to 16% steal. Its burst is small, so the store had at most 1.131 by either rule, and the ledger 1.157.
Its thin margin is the growth, which took 20.0, 21.4, 22.0 and 24.2 s of the 25 allowed: 7 s to found the group, and then 64 handovers in turn. On four cores shared with many other processes, one run was void and one failed.

## Cost

`bench/offers` compares the CPU of all nodes for checkouts without and with an offer. The first version parsed the offer into generated classes and built the request anew: 77.8 against 90.0 CPU-us, in one pair of runs.
Now the gateway copies the basket and the terms where they lie, and hashes the key's blocks once. Two pairs then gave 65.2 against 82.9, and 79.8 against 76.0, at 20,000 a second on shared cores. That is too noisy to show the goal of a tenth.

On two groups at 30,000 a second, with a profiler in every node, one pair gave 122.3 against 128.8 CPU-us: the gateway 2.0 more, pricing 0.3 and the store 4.2. That is 5% there, where rounds and compilers take much of the CPU, and would be 13% of a saturated cluster's 50.
The gateway's part is the HMAC (0.75), longer texts to scan and hash, and copying the terms. [The store's part](commission.md#the-cost) has since fallen by about 1.5, so the whole should be near a tenth. No run of a cluster has shown that.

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

Retiring a key then ends its offers, which is right after a leak. A restore does the same, so an offer that was paid after the cut cannot pay again, unless the old key is brought back.
But a paid offer must still replay. An offer whose signature fails is therefore not refused at the gateway, if it names its caller and its key: it goes to the store as a write that rejects an open key.
The fingerprint covers the offer's text, so only the very text that paid gets the 201. A key's version in the offer would spare forgeries that trip, but a forger can name a retired version, so it was left out.
A plain checkout under `offers: required` goes the same way, and so replays if it paid before the switch.

The store refuses a token of a retired key even through a gateway that has not heard of the retirement. It does not do so for an offer's key. Revoking an operator's tokens does not end its offers either.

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

The first mock answered all at once when a hang ended. That showed as an amplification of 1.66 and 1.90 at the store, with the ledger at 1.16. A funding makes three calls one after another,
so the window that begins 100 ms after such a burst has its later calls and none of its requests. No call was repeated for it, and only delaying the burst could hide it. The mock now catches up at three times its pace.

| Run of `marketplace`, on four shared cores | Money, fees, units and the feed | The rest |
|---|---|---|
| First draft: 2,900 requests/s, growth to 4 groups | 0 wrong in 275,924 writes | Void, since the growth took over 70 s. Amplification as above, and a recovery of 16.1 s. The rates and the growth were then cut to fit. |
| As shipped, seed 2, beside other clusters on the same cores | 0 wrong in 114,282 | Void for the same reason. The p99 was 121 ms before any fault, recovery failed, and one window at the store had 1.207. |
| The same with seed 3 | 0 wrong in 48,691 | Void again. A quarter of the requests failed before any fault, and so did recovery. |
| The short form, `MarketplaceDrillTest` | 0 wrong | All five promises held. |

So the whole scenario has yet to pass: it needs cores of its own. The window of 1.207 began with a hang of the processor, which takes the fundings out of the store's organic calls while a backlog still leaves. Whether that recurs on a quiet machine is not known.

## Cost

`bench/offers` compares the CPU of all nodes for checkouts without and with an offer. The first version parsed the offer into generated classes and built the request anew: 77.8 against 90.0 CPU-us, in one pair of runs.
Now the gateway copies the basket and the terms where they lie, and hashes the key's blocks once. Two pairs then gave 65.2 against 82.9, and 79.8 against 76.0, at 20,000 a second on shared cores. That is too noisy to show the goal of a tenth.

# What a checkout writes

Every row and byte of a checkout is written on three replicas and most are kept for good, so the layout sets the store's
CPU and disk cost. The API wants a lot from each one: a replayable result, two balances, two event lists, two order lists
and a record to check refunds against. The counts below follow from the layout; the options were weighed on paper, and only
the chosen one was built.

| Row | Shard | Kept |
|---|---|---|
| The key: state, 16-byte fingerprint, request id | shopper's | for good |
| The account: balance and number of events | each party's | overwritten |
| One event | each party's | for good |
| The outbox entry | shopper's | until delivered |
| What is still refundable | merchant's | for good |

**The key holds no result.** A replay has the same fingerprint, hence the same merchant and total, and the order id is a
digest of the key. The ledger can therefore build the receipt again from the replayed request. Only declines, and the cart
after a removal, store anything. The price is that the fingerprint and the id's layout are part of the on-disk format; a
test pins each.

The fingerprint began at 12 bytes, and 8 were considered to save space. With results rebuilt from the request, a shopper
who finds two baskets with one fingerprint could pay for the cheap one and be shown a receipt for the dear one. That takes
2^32 tries at 8 bytes and 2^48 at 12, so it is 16.

**Orders are not a second list.** A list of their own would cost two more rows a checkout. They are picked out of the
events, at the price that a page of orders can be short when over 100 refunds or top-ups lie among them.

**The order id carries the shopper.** The first plan kept the shopper in the merchant's copy and read it before each
refund: two calls to the store for one attempt. With the shopper in the id, a refund is one conditional transaction like
every other write, and the copy is a bare number. A forged id gains nothing, as no copy exists under it.

That left one question: a missing copy may be on its way, or may never come. Declining would burn the key of an honest
refund that overtook its order; always answering 503 would have a caller with a mistyped id retry until it gave up. Four
check characters that cover the merchant separate the two, and a wrong id gets 404.

**Top-ups are bounded for each operator.** A credit cannot be refused at its destination, so overflow has to be prevented
where money is made. One bound for the whole cluster would need a row that all operators share, and a transaction sees only
its caller's rows.

# A funded shopper was declined for good

**How it showed.** With two store groups, a new shopper was topped up, and checked out as soon as the 201 had come. 10 of 20 got 402, which spends the key. Every card payment is that sequence.

**Cause.** A top-up is decided on the operator's shard. Its credit waited in the outbox for a relay, which looks every 200 ms.

**Options, all but the last only on paper.**

| Option | Why not |
|---|---|
| Decide it on the shopper's shard | A look-up or a close names only the operator and the key, so it could not find that shard. |
| Wait until the outbox's stream is acknowledged that far | A receipt may be for a credit that was passed on after a move. And an operator who moves leaves its outbox behind, so a replay would find nothing to wait for. |
| Hold the payment's own call in the ledger | Eight top-ups for a stalled shard would make the operator's route look stalled, and each would hold a place in its limit. |
| Hold it for at most 100 ms, then say `unknown` | Between distant sites, or in a queue, every top-up would need a retry, and retries get a sixth of the traffic. |
| A second call, which asks the shopper's shard for the credit | Chosen. |

**Fix.** A top-up's credit has a random reference, which the store indexes as it does an order's id, and which moves with the account. A replay learns it from the stored payment (`Decision.sent_reference`). No command or stored form changes.
The ledger answers the payment at once, and names the credit. The gateway (`CreditWait`) then makes one call in the flow of settlement, on the route to the shopper's shard. A ledger (`CreditWatch`) carries that stream out of turn (`UrgentRelay`) and reads until the credit is there.
Any other end is `unknown`, booked like any other, so its retry is paid from the spare. The second call is a `read_account` with a further field, because a node of 0.4.0 ends on an operation that it does not know.

**Cost.** A pull, a delivery and a read, of which top-ups that wait together share the first two. Measured with one operator and new shoppers on 10 processes, which shared 4 cores with the Python caller on a busy machine; three runs of each, alternately:

| | 0.4.0 | Now |
|---|---|---|
| One caller, p50 ms | 2.4, 2.0, 2.8 | 3.6, 6.1, 4.7 |
| One caller, p99 ms | 7.3, 6.2, 6.8 | 10.2, 14.8, 11.7 |
| 16 callers, p50 ms | 9.8, 9.9, 10.5 | 21.8, 20.2, 23.3 |
| 16 callers, top-ups a second | 1,328, 1,326, 1,255 | 647, 685, 599 |

**Tests.** `TopUpTest` has stalls, moves of either party, lost messages and dying ledgers. `AwaitedCreditTest` has the bound and the operator's route. The drills' checker and the outside audit now require every read and checkout after a 201 to see the credit.

**Limits.** A replay needs the shopper's shard, however old it is. A top-up of 0.4.0 has no reference, so its replay does not wait. If `accept-loss` gives up a credit, its replay stays `unknown`.

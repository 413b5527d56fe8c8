# Warrants: the store decides whose token still holds

**The problem.** A model-run outside test made a revoked token or an ended offer work in seven ways. All had one root: only a gateway's copy of the revocations stood in the way, and it was believed whatever its age. Each pause, cut, relay, rollback or full list was a hole.

## Writes

A write carries a `Warrant`: its token's `iat`, and for an offer the version of its key and the `iat` of the operator's token. It is checked as the write is applied.

| Where to check | Verdict |
|---|---|
| At the gateway, once its copy is fresh | A woken gateway's backlog would wait in front of admission, and a write can still spend 30 s on its way. |
| At the leader, as for the token's key | Nothing more in the log. But a write that enters just behind the entry which grants its slot would meet a list that is not there yet. |
| **While applying** | One atomic step with the key. It adds 7 bytes to a checkout's record, and 15 with an offer. |

All of a shard's lists are in its heap, at most 8.8 MiB, so the check reads no disk. A token that is newer than its slot's latest revocation costs one comparison.
A gateway can hear of format 8 a moment before a group's log has it. The leader then leaves the warrant out, or every write would be refused for that moment.

### Cost

Nanoseconds of one thread's CPU for a checkout and its credit, with the traffic of `CheckoutCostTest`. The three kinds took turns, 120,000 of each, on a busy machine.

| Warrant | Search, no revocations | Apply | Search, with 100,000 subjects revoked in ten shards | Apply |
|---|--:|--:|--:|--:|
| None | 1,188 | 1,138 | 1,377 | 1,219 |
| A token that is newer than the revocations | 1,231 | 1,139 | 1,420 | 1,435 |
| An older one | 1,243 | 1,474 | 1,427 | 1,760 |

Without revocations the last two rows run the same code, so the noise in applying is about 300. That makes it 50 on the leader, and at most about 500 on each replica for an old token, against a checkout's 55,000 in all tiers. No whole cluster was timed.

## Offers of a revoked operator

No checkout may wait for the operator's shard, so each shopper's shard must know.

| Way | Verdict |
|---|---|
| A notice to each of the 4,096 slots | Moves need no care, but 100,000 revocations become 400 million. |
| Hashed buckets, as for bars | They end other operators' offers. |
| The gateway proves that its copy is fresh | All offers stop with the operator's shard. |
| **One list in each group, which goes with every grant** | The 201 waits for a round of all shards, the one that bars use. |

The list has 1,024 entries. For a token that is older than those, the ledger asks the operator's shard and sends the checkout again. So the answer is exact at any number.
The price is that an operator's revocation is `unknown` while any shard is away. Its tokens end all the same, and gateways stop its offers from their copies.

## Any number

The 128 entries of a slot stay, as what gateways copy. What a list drops becomes a row of its own, and the list notes the latest such time. A gateway asks about tokens from before it.
One exact copy of everything at each gateway was rejected: it has no bound in bytes. Times that format 7 has already applied to a whole slot stay so, since their subjects are lost.

## Reads

The copy has an age for each slot. A read's answer is given if the copy is under 2 s old; otherwise the gateway asks the caller's shard about that token, in batches. That one question covers a pause, a cut, a start, a stream that the copy cannot catch up with, a full list and a token that is dated ahead.

- **It is asked when the answer has come,** and not on arrival. During a stall every copy is old, and refusing then would go round admission's queue and bookings.
- **It goes by way of a ledger.** The first plan had pricing ask the shard. But a gateway cannot choose its pricing node, and one that is cut from the store still serves reads through ledgers.
- **Prices fail open,** at a gateway that has known the slot. Otherwise a shard's outage would stop its shoppers' quotes, and an operator's shard all offers. A quote shows nothing of an account, and an offer of a revoked token cannot pay.
- **Any shard speaks for an operator,** since all have its revocation before the 201. The first version lacked this, and a model-run check found the whole feed stopping with its reader's shard.
- The age is by the gateway's steady clock, which can stop with a virtual machine. So after its wall clock has jumped forward, a gateway vouches for nobody for 3 s.

## A token that is dated ahead

Say a subject is revoked at R, and a token says R + 75. At R + 80, an old token from a fast issuer and a new one from a right issuer have the same bytes. So no rule on a token and a clock can refuse one and take the other; only a memory of having seen it early can.
The store therefore notes the subject and that second before anybody calls the token revoked. A token that nobody presents in time cannot be caught, and one new token with that very second is refused wrongly.
Raising the subject's revocation to the token's `iat` would be simpler, but a token that is dated in local time would lock its owner out for hours.

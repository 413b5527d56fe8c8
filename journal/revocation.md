# Revoking a caller's tokens

From format 8 the store checks writes itself, and a full list ends no bystander: see [warrants](warrants.md). This page has the first design.

**The problem.** The only way to end a stolen token was to rotate the key, which ends every token of the cluster's own and none of a provider's.
An operator's revocation must reach every gateway in 2 s, hold at a gateway that has just started, and cost a checkout nothing. It must add no idle traffic that grows with gateways times shards.

## Where it is kept

Its key must be decided on the operator's shard, or a close of that key could say `not_applied` of one that took effect. The question is where the effect goes.

| Place | For | Against |
|---|---|---|
| The account's cell, checked by the store, as [the flat store](flat-store.md) planned | No delay for writes | Every call must carry `iat` through three hops. Quotes and polls read no account, so gateways need a copy anyway. |
| The view | Heartbeats carry it already, and hosts keep it on disk | Each revocation sends the whole list to 1,000 nodes. Backups hold no view, and nothing could be revoked while the control group is down. |
| Rows of the operator, or one list in one slot | One step; one shard to ask | A gateway that starts while that shard is down can vouch for nobody, so it serves nobody or everybody. |
| **A list in the subject's slot** | A shard that is down holds up only its own callers, who had little else than quotes | A second step, and every shard must be asked |

The second step is a notice in the outbox, so it arrives whatever becomes of the caller. The answer waits for it as a top-up's waits for its credit, with the same code. Refunds now use that wait too.

The list is one row, so moves, snapshots, backups and digests needed no new code. **Wrong guess:** that it could have a kind of row of its own. A slot is discarded 256 buckets at a step, and a bucket is a slot and a kind.
One more kind would change those steps in formats 4 to 6, and so the digests of a group with two releases. It is a fence with no owner instead.

## Bounded memory

The cluster does not know how long tokens live, and one without `iat` must stay revoked for good. So no entry can simply expire. Declining a revocation when the list is full would need the operator's shard to know that.
A list keeps its 128 latest subjects, by 64 bits of their SHA-256. The time of the next one then holds for the whole slot. That errs towards a new sign-in, and never towards a revoked token.
All lists take 4,096 × 128 × 16 bytes, or 8 MiB. By the Poisson tail, the first slot fills at about 370,000 subjects.

The slot hash is public. Where users can have their own tokens revoked, 129 chosen ids sign one slot's other callers out. A provider's accounts are hashes, so that takes about 4,096 tries for each.

## How gateways hear

| Way | Idle calls a second, with 160 gateways and 40 shards | |
|---|--:|---|
| Each gateway asks each shard | 6,400 | |
| The writer pushes | 0 | A gateway that missed it needs a poll anyway, and within the same 2 s |
| A gateway asks only when a request comes | 0 | The first requests of a sale wait for a cold call, or pass unchecked |
| **Each asks one pricing node, which passes it to one hub** | 160 + 160 + at most 100 | |

The hub repeats a shard's word for 400 ms, and waits 150 ms for one that is slow. The answer is one number for each shard. Only when that has moved does a gateway read the shard's changed lists, so a cluster without revocations opens no other link for this.
A pricing node that cannot reach the hub asks the shards itself. `RevocationTest` holds the 2 s in simulated time with the hub and another shard frozen, and counts the calls for 80 gateways.

Lists merge in any order, so a move needs no care: the target counts an arriving list as a change, and an old list is still true.

## Whole seconds

With a revocation at 10.4 s, tokens from 10.2 and 10.6 both say 10. A fraction in `iat` would tell them apart only for the `token` command, and not for providers or most libraries.
So a revocation covers all of its second, and its 201 waits until that has passed, by the store's clock. Whatever is issued after the answer works. The wait is at the gateway, and holds no call open.
It costs half a second on average, and a caller who revokes one subject at a time gets one a second.

## Cost

A token that is newer than the latest revocation costs two volatile reads. An older one costs the slot's hash as well, and a SHA-256 only if it is also older than its slot's latest.

| One check, in a loop of its own | ns |
|---|--:|
| A token that is newer than every revocation | 1 to 12 |
| An older one, with 1,000 subjects revoked | 114 |
| An older one, with all lists full, which took 8.8 MiB of heap | 512 |

Neither a whole checkout nor an idle cluster was timed with and without this. The idle calls above are arithmetic.

## On real processes

Twelve nodes (2/3/1/6) on three cores of an overloaded virtual machine, one run. Times are from the 201.

| | |
|---|---|
| 20 revocations | Each was answered in 0.04 to 1.03 s. Both gateways refused the token within 0.73 s, and its waiting poll of events or of the feed got 401 within 0.63 s. Every token that was made at once after the 201 worked. |
| 4 more, with the hub frozen | Both gateways refused within 1.02 s. |
| 5,000, with 400 at a time | 13 s. Two got 503. |
| A gateway killed and started, twice | Its first 200 answers to revoked tokens were all 401. |

## The refund's wait

A refund's credit is found by its order and the version of the order's status. **Wrong guess:** that the open segment can find each version. It indexes only an order's latest refund, as sealed history does.
So an earlier refund waited in vain once a later one had arrived, and its replay said `credit_lost`. Now a later one stands for it. `StorefrontTest.aRefundIsStillThereOnceALaterOneHasFollowed` failed before.

## What is left open

- A gateway that wakes from a pause serves its backlog by what it knew. Holding that backlog for a fresh answer would put a second wait in front of admission.
- A shard that is in doubt about its history answers from what it has. Otherwise a gateway that has just started could not tell its callers of the doubt, or replay their settled keys.

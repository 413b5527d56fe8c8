# Shards that disagree about what they have settled

## The problem

A stream of credits was known by its sequence numbers alone. A source restored from an older copy used the same numbers again, and the
destination took the new credits for repeats. A restored destination waited for ever for credits that the source had forgotten. With two
shards from copies made 5 s apart, 861 orders were charged and never credited, and every node was ready.

Two demands pull against each other: acknowledge no write that cannot settle, and let a shard start while the others are down. A shard
that has just started cannot know whether it was rolled back.

## Options

| Option | Finds a rollback that the source has outgrown | Writes before the first comparison |
|---|---|---|
| Compare sequence numbers | No | Lost |
| A running digest of each stream | Yes | Lost, or else refused, so that a start depends on the other shard |
| Refuse sends until compared, after every start | Not needed | Refused: the same dependence |
| **Epochs** | Yes | They settle |

Only the last was built. A stream's first send of each term begins an epoch, named by a random number. Every start has an election, so
whatever a restored shard sends has a name that the lost history never used. The destination keeps how far each epoch went, and makes any
send that is new by that name. So no write has to wait for a comparison.

Every parcel and receipt says what its sender recollects of the other: "you have received this send", "you have made these". Such claims
stay true however late they arrive, so a shard that lacks one has proof that *it* is the one that lost data, and the operator is told
which group to put back. After each election a shard sends every other an empty parcel, since a rolled-back destination may have nothing to say otherwise.

## Wrong guesses

- The term as the epoch. A restored shard holds the same elections again.
- An epoch that the store derives by itself. Replicas flush at different entries, so after an upgrade one would replay old commands under
  the new rule and another not. The ledger draws the number, and old commands have none.
- Recollecting only the latest send. Once the destination has made the new credits, its latest send is one that the source knows, and the
  evidence is gone. It keeps the last send before each fork too.

## Limits

As first built, a rollback over a time without settlement left no witness, and a shard answered from its old data until one was heard. Both were closed later, the second
by the wait that is rejected above: see [witnesses](bugs/record-K1-rollback-never-noticed.md) and [probation](bugs/record-K1-rolled-back-shard-answers.md).

# The format in force

## The problem

A replica that did not know a command took it for invalid and went on, while a newer one applied it. Protobuf also passes over unknown fields, and `Fact.unpack` read any kind of record as one of its two.

That came from reading, so it was tried first. A copy of `5835c905` got one more field in `Transfer`, which its ledger set and its store accepted. A cluster ran on that copy, with `store-2` on the real `5835c905`.
A checkout of 1,299 got 201. With `store-0` or `store-1` leading, the balance was 99,998,701 and the key `applied`. With `store-2` leading, it was 100,000,000 and the key `open`. All three showed `ready`, and the same applied index.

## Options

None of these differ in speed, so they were weighed by what can go wrong.

| Option | Verdict |
|---|---|
| Stop at any command that is not understood | One malformed request would stop all three replicas for good. Old logs may hold such requests too. |
| A command that raises the version, and nothing else in the log | A replica cannot tell an entry that a leader checked from one that an old leader let through. So it must either stop at both or pass both. |
| **A stamp on every entry** | Chosen. It says that the leader checked the entry, and against what. Raising the format is stamping a higher number, so it needs no command. It costs 2 bytes an entry. |

Entries without a stamp are applied as before, so stored data stays in format 3, and a replica can go back to `5835c905` until the format rises.

Where to say which field belongs to which format:

- An option on each field in `store.proto` is neat, but a field whose author forgets it is let through.
- **A list in `KnownCommands`** refuses whatever is not on it. The forgetful author sees `invalid` in the first test.

The check walks the wire format with tables made from protobuf's descriptors. It takes 99 ns for a checkout (`bench/state`), once on the leader's loop and once on each applying thread, where a checkout takes 2.1 to 3.5 µs.

## What stopping means

A replica could stay up, keep its vote, and only stop applying. But a later format may change how members are written, and then its vote is not safe, and its log would grow until the disk was full.
So it ends its process, as it already did for a folder of a later format. The group votes it out after 30 s, and takes it back once it runs a later release.

`5835c905` reads no stamp. It refuses a later state, but on an empty disk it would have replayed the log across the rise. So the entry that raises the format has a command without a deadline, on which that build throws.
Its message is only an `IndexOutOfBoundsException`, but it stops.

The format does not rise by itself, since that would take the way back from an operator who has just upgraded the last replica.

## Tried with real processes

Two groups, under load throughout: 45,290 checkouts, 11,833 cart edits and 2,059 closes. "Later" is this build with a format 4 that adds nothing.

| Step | Result |
|---|---|
| From `5835c905` node by node, with one replica taken back and forward again | All served. Scans then agreed in both groups. |
| `format 4` while the leader was not later | Refused |
| With all three later | In force on all three |
| This build on that state | Ended: "the data is in format 4". Nothing was moved to `damaged/`. |
| This build on an empty disk | Ended: "entry 15991 of the log is in format 4" |
| `5835c905` on an empty disk | Ended in `Batch.getDeadlineMicros` |
| The later build again | Caught up, and its scan agreed |
| A backup of `5835c905`, restored by this build | Scans agreed, and the books balanced |

The merchants ended with 45,290. A later leader's refusal for an older follower was not met in that run; `FormatGateTest` has it.

## For the next format

- Callers must not send a new field before the group's format has risen. A leader of `5835c905` would let it into the log unstamped.
- A send with a new field is refused by a destination whose format is still lower, and waits in the outbox. So raise every group before any caller uses the format.
- The table's values in a shipment are opaque to the check. A shipment of a later format needs a field that says so.

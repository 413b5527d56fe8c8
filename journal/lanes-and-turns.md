# One loop a node, working in turns, down lanes

## Problem

At 700 to 2,000 requests a second a node, earlier measurements of a bare forwarder put a hop at 50 to 60 us, 80% of it
wake-ups, against 1 us when batched. gRPC cost twice that. A full mesh at 1,000 nodes would also need 77,000 links
between the first two tiers alone.

## Choice

These were reasoned from those measurements; the alternatives were not built.

- **One event loop a process.** Several loops would need either locks around every limit and book, or a copy of each per loop,
  which is what a second process already is.
- **Turns.** The loop reads everything, writes once for each peer, and then waits out `turn_pause`.
- **Lanes.** Some hop must shuffle traffic by shard, and that hop cannot batch. It is the first, so the two after it batch,
  a store leader has six busy links in place of 60, and one shard's trouble stays in its lane. Lanes are capped at ten, so a
  gateway's links do not grow with the cluster (`LaneTest`). Within a lane, nodes work in [shifts](shifts.md).
- **No periodic heartbeat on busy links.** Every reply carries a time stamp and proves life; a ping goes out only when a
  reply is 40 ms overdue, after 15 s of nothing, or beside a one-way message four times a second. The timer visits only links that wait for something.
- **The caller translates deadlines.** A stamp is made before it is read, so the largest `stamp - read time` is a safe lower
  bound on the clock offset, and needs no round trip. `PeerClockTest` checks it under drift and 4 s pauses.

## Wrong guesses

- **Batching is not queueing.** The limit counted the pause between turns as a queue. On `small`, with 0.5 ms pauses, that was
  invisible; on 250 processes it helped to pin every limit at its floor. See [full-size.md](full-size.md).
- **A node that wakes blames its dependency.** With calls outstanding and the answers unread in its own socket, it declared a
  stall and refused its backlog, a second late. The detector now excuses one gap in its own calls.
- **Every tier had the same queueing target,** so inner gates shed calls that had already waited, and those refusals were slow
  (130 to 1,200 ms in the fault matrix). Inner gates now allow four times as much.

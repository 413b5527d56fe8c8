# A caller that missed `accept-loss` stops the group again

**Found by** an independent tester, trying to break [callers as witnesses](record-K1-whole-hosts-rolled-back.md).

**How it showed.** A group's hosts went back from term 6 to term 1 while a pricing node was paused, and the loss was accepted in term 2. After that node's return, a follower's restart stopped the group with `history_lost`.
Since [a late caller is heeded at once](store-watermark-gaps.md), it stops as soon as the node returns. No answer is wrong, but putting the newest data back, as `up` advises, would drop the writes since `accept-loss`.

**Cause.** The caller hands back a landmark of the history that was given up. Its term is later than the acceptance's, and nothing records that the loss was accepted.

**Still open.** No fix was built. Two were thought through:

- The group jumps to a term beyond any forgotten one before it accepts a loss. That needs a clock or a margin, and an election that `accept-loss` must wait for.
- A replica that has applied an acceptance dismisses such landmarks. That needs a stored record, and could dismiss the witness of a second loss.

From the code, a second `accept-loss` ends it for good, since that is written in a later term. That was not run.

**Test.** [The script](../harness/finds/core-late-witness-revives-accepted-loss/run) fails, and passes with `--control`. As first written it passed in 3 runs on the later code, where no landmark came back.
It now stops the other pricing node first, so that the paused one has had the group's answers, and it allows for the earlier stop.

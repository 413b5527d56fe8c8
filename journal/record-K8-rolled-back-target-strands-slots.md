# A growth's target that goes back strands its slots

**Found by** the design of growth, which named it as a limit.

**How it showed.** All three data folders of a new group went back to before its move. It reported lost history, and `accept-loss` ended that, but 6 of 12 keys from before the growth got 429 from then on.
`up` waited three minutes and failed, and the loss could not be booked, since the groups' checkpoints do not fit together. No answer was wrong.

**Cause.** The source has given the slots away, the target has never had them, and only a grant opens a slot.

**Still open.** No fix was built. Two were thought through:

- `accept-loss` opens the slots empty. That throws away all that their owners had before the move, which still exists, and opens keys that were never lost.
- The source ships its old copy again. It still has it, and `Export` would do. But after two growths a slot may have passed through several groups, each with an older copy, and only the target knew which was the last.
  The wrong one would open paid keys without a word. So each source would have to record what it granted, which changes the stored format.

`harness/finds/record-K8-rolled-back-target-strands-slots/run` shows it.

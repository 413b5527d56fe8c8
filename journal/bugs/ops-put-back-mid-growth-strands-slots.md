# A growth's source and target that went back together left slots unserved

**Found by** a model-run outside test, putting back copies from the middle of a growth.

**How it showed.** `accept-loss`, `apply` and `books` exited 0, but 8 of 20 paid keys got 429 or 504 from then on, and `up` never returned.

**Cause.** The map had the slots at their target, and callers never look lower. The source held them again. [The earlier fix](record-K8-rolled-back-target-strands-slots.md) took only slots that no group holds.

**Fix.** `accept-loss` has the source make its move again, unless a higher group holds the slot too: then the source is about to hear of that.

**Tests.** `StrandedSlotsTest.aSourceThatWentBackWithItMakesItsMoveAgain`, and [the script](../../harness/finds/ops-put-back-mid-growth-strands-slots/run).

**Cost.** `accept-loss` waits ten seconds for moves, and must be repeated after a longer one.

**A second reader** took the fix out, and the test failed in both runs: `accept-loss` could not book its entry.

With the fix, it failed once on starved cores, where the move took over ten seconds. It now repeats `accept-loss` up to three times when that asks for it because of a move.

An independent check holds that this is less strict: the move now has up to four times as long. Without the repetition the test failed one of three runs on starved cores, with `run this again`, so the repetition stays.

# A refusal became a 500 when Spring forwarded to Jersey

**Found by** a model-run repeat of `api-jersey-async-refusal-becomes-500/run --forward`, which had held when [that bug](api-jersey-async-refusal-becomes-500.md) was fixed. The change that undid this was not looked for.

**How it showed.** 100 of 100 calls in a stall got a 500 with no hint.

**Cause.** The filter held Jersey's 500 back to await its exception. A `resetBuffer` came first, and sent the 500.

**Fix.** The error is then judged by the errand, [as before a write](clients-jersey-3-refusal-becomes-500.md), and at the same cost.

**Test.** `GuardFilterTest.everyOtherWayToSayBusyIsBooked` with `/refused-after-500-and-reset`, which failed before.

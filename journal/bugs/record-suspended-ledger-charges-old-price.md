# A ledger that woke from a suspension charged a replaced price

**Found by** a model-run outside test.

**How it showed.** A ledger's machine was suspended for 35 s under load, and the price was doubled meanwhile. On waking it charged 25 of 45 open checkouts at the old price, 33 s after their deadlines.

**Cause.** The monotonic clock leaves a suspension out, so held calls looked fresh. The store's first pong moved the offset forward by 35 s, and their deadlines were translated with it. Every tier had the fault.

**Fix.** Every loop reads `ElapsedClock`: the monotonic clock plus what `CLOCK_BOOTTIME` has gained on it. A suspension is then an ordinary pause, for deadlines, prices, offsets and leases alike. The boot clock is asked only when the wall clock has moved against the monotonic one.

Two other designs were dropped unbuilt. Stamping each deadline with the suspensions before it would need a check in every queue. Adding the wall clock's gain would let a clock that is set forward age everything in the node.

**Test.** `ElapsedClockTest`. Three of its four cases fail if the clock adds nothing. The script went from 25 of 45 to 0 of 43.

**Cost.** One reading of the wall clock with each exact reading of the time, and one native link at start; neither was measured. A virtual machine that is paused without its kernel's knowledge stops the boot clock too. Its held calls can still be late, and only its prices are distrusted, once its wall clock is put right.

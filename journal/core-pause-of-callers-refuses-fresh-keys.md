# After its callers pause, a healthy cluster refuses fresh keys

**Found by** an independent tester.

**How it showed.** 2,000 shoppers paused for 10 s and came back at twice their rate. 3,045 of 6,000 new checkouts got 429 `retry_budget`.

**Cause.** `SilenceWatch` tells a pause from a cut only for few callers, or by an HTTP/2 ping. So `SurgeHold` keeps the total at the old rate.

**Still open.** No fix has been tried. `harness/finds/core-pause-of-callers-refuses-fresh-keys/run` shows it.

# A gateway's standstill during a stall blocked its queue

**Found by** a model-run outside test, trying to break [the fix for paused machines](paused-vm-charges-old-price.md), which caused it.

**How it showed.** After a standstill of 0.3 s in a stall of 3 s, goodput stayed at 4% for 28 s.

**Cause.** The route refused the calls from before the standstill as expired. The queue went by their deadlines, which seemed far off, and put each back at its head.

**Fix.** A call that the gateway's own route calls expired is refused at once.

**Test.** `OutlastedTest`, and the script.

**Cost.** Those who waited at a standstill get 504 with a hint.

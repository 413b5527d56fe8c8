# After a gateway's pause, keys in doubt take 45 s to close

**Found by** a model-run outside test.

**How it showed.** At 100 checkouts a second, a gateway was frozen for 8 s. Of 810 keys in doubt, 520 were closed over 15 s later.

**Cause.** Closes that count their attempts are paid from the spare, so a silence of D seconds takes D / 0.175.

**Still open; nothing was built.** 810 closes in 15 s, beside 1,500 new checkouts, are 1.54x. So any rule that serves both breaks `amplification`. The one way left is to refuse new checkouts
in the closes' favour, for about 7 s. That makes the outage twice as long, and a book holds only about half of such a stall, so it would lose checkouts to close keys sooner.

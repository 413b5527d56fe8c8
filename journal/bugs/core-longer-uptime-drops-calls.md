# A node that came back on another machine looked like its callers' standstill

**Found by** a model-run outside test, trying to break [the fix for paused machines](paused-vm-charges-old-price.md), which caused it.

**How it showed.** A replica restarted at its address with a longer uptime. Every node that dialled it closed its own callers' links, and a few dozen checkouts were refused or unknown.

**Cause.** A new connection's clock was compared with the last connection's, whoever answered. That had been accepted as rare and cheap, wrongly: containers move all the time.

**Fix.** A pong names its process, and clocks are compared across connections only if that is the same.

**Test.** `RestingLinkTest.aLaterClockOnANewConnectionShowsOurStandstillOnlyIfItIsTheSameProcess`, and the script.

**Cost.** Eight bytes in a pong. A peer that restarts during a node's standstill cannot show it.

# A node that slept through a rotation blocked every later one

**Found by** a model-run outside test.

**How it showed.** A replica was paused during `rotate token` and `--retire`. Each later rotation then waited for it in vain.

**Cause.** It woke to files with no key in common with its own, and took that for a file that had been overwritten by mistake.

**Fix.** It follows the files if its key is among those that the host's rotations have replaced. A rotation of the link key waits for every running node, so that key has no such case.

**Test.** `KeyWatchTest`, and the script.

**Cost.** None.

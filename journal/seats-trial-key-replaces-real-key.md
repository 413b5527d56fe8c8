# A rotation on a trial restore gives the real restore the trial's key

**Found by** an independent tester, trying to break [a fix](store-second-restore-revives-key.md), which caused it. Release 0.4.0 does not have it.

**How it showed.** If the token key is rotated on a trial restore, the next restore of that backup takes the trial's key and refuses the real one. Put the real `token.key` into the folder before `up`.

**Cause.** `LatestKeys` prefers a restored cluster's note to the original's, and nothing tells a trial from a successor.

**Still open.** No fix has been tried. A restore that meets such a conflict could refuse, and name the choice. `harness/finds/seats-trial-key-replaces-real-key/run` shows it.

# A flipped bit in a replica's label is never repaired

**Found by** an independent tester, trying to break the latest fixes.

**How it showed.** With one bit flipped in `state/db/identity`, the folder was refused as another cluster's.

**Cause.** A damaged label is not told from a foreign one.

**Still open.** No fix has been tried. Release 0.4.0 has it too. `harness/finds/store-flipped-label-never-repaired/run` shows it.

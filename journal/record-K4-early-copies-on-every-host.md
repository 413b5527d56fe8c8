# Open: every host set up again from the first hand-out founds the cluster again

**Found by** the developer of [the permit](record-K4-copied-folder-founds-again.md), as what it leaves.

**How it shows.** A cluster of several hosts is handed out, serves, and is stopped. Every host is then given the first hand-out once more, without its volumes. `up` exits 0, and paid keys are `open`.

**Why it is not fixed.** The second start has the same files, commands and answers from all hosts as the first, so any rule that lets the first begin lets the second.
Only something outside the folders could tell them apart: a permit that expires by the clock, or a further option to the first `up`. The first would only narrow the gap, and both break the documented first start. Neither was built.

**Test.** `harness/finds/record-K4-early-copies-on-every-host/run`, which is expected to fail.

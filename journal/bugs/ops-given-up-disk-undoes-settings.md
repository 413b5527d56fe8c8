# One disk of a given-up history took half the accounts away

**Found by** reading, and shown by a model-run outside test of the operator's tools.

**How it showed.** A growth was given up by going back to a snapshot. Later one replica got its disk from the grown history. `up` took the cluster's shape from it, and 6 of 10 paid keys got 503.

**Cause.** A higher version with a group more was taken as proof of being later. It is no proof of being of the same history.

**Fix.** A disk's view counts only if the disk has the folder's last [stamp](../kept-views.md). The replica still refuses that data, and the other two serve.

**Test.** `KeptViewTest`.

# A rollback brought back a removed issuer, and dropped `offers: required`

**Found by** a model-run outside test of the operator's tools.

**How it showed.** The cluster's folder went back to a copy from before an `apply`. `up` exited 0, and the removed issuer's token issued money. It was the same if the volumes went back too, and `accept-loss` brought every write back from the archive.

**Cause.** A replica's kept view counted only if it knew of more groups, and nobody read the settings in the archive's.

**Fix.** `Rollback` takes up any later view of the folder's own history. One that it cannot take whole narrows the topology. [Kept views](../kept-views.md) has the options, the cost and what is not covered.

**Tests.** `FolderGoneBackTest.whatALaterApplyShutOutStaysShutOut`, with and without the volumes, and `KeptViewTest`.

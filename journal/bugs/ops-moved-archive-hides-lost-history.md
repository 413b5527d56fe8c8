# `up` hid a loss behind a growth if the archive had moved

**Found by** a model-run review of the code.

**How it shows.** A stopped cluster has lost history, and its edit adds a store group and moves the archive. `up` begins the growth, and waits for slots that cannot move. Without the archive's part, it names the loss at once and leaves the shape alone.

**Cause.** [The store must learn the archive's new place before it can serve](record-late-archive-lets-keys-pay-again.md), and the control group takes only whole topologies.

**Fix.** The control group founds no group until it trusts all the others, so the edit can be taken whole while the shape stays. That also keeps the next number where it was, by which `accept-loss` judges whether the archive's state fits.
The command that follows a change of groups ends as soon as a leader reports lost history, with exit code 1. The growth goes on by itself once the loss is mended.
`up` takes such an edit even if another witness has shown the loss first, since `accept-loss` needs the archive's new place.

A change of `keep_days` or `keep_local_mib` is not applied early: `StartupTest`.

**Rejected on paper.** If the archive's part is applied alone, each host takes that topology up, and sets the rest of the edit aside. If `up` does not wait for the change, it probes nodes that are leaving.

**Cost.** A growth begins only while every group has a leader. It could not end without that before.

**Test.** `FolderGoneBackTest.anEditThatMovesTheArchiveAndAddsAGroupNamesTheLossAndEndsOnceThatIsMended`.

# Open: `up` applies a whole edit early if the archive has moved

**Found by** a model-run review of the code.

**How it shows.** A stopped cluster has lost history, and its edit adds a store group and moves the archive. `up` begins the growth, and waits for slots that cannot move. Without the archive's part, it names the loss at once and leaves the shape alone.

**Cause.** [The store must learn the archive's new place before it can serve](record-late-archive-lets-keys-pay-again.md), and the control group takes only whole topologies.

**Fixed in part.** A change of `keep_days` or `keep_local_mib` did the same. Now only the place and its credentials count: `StartupTest`, and the script with `--keep-days`.

**Rejected on paper.** If the archive's part is applied alone, each host takes that topology up, and sets the rest of the edit aside. If `up` does not wait for the change, it probes nodes that are leaving.

**Test.** The script of this name, which is expected to fail.

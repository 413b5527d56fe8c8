# A host that was given its DNS name could not run `apply` first

**Found by** a model-run outside test, with [a worse bug](ops-apply-of-dns-names-stops-tiers.md).

**How it showed.** `apply` exited 2 with "Address already in use", and changed nothing.

**Cause.** Before it plans, `apply` tries the ports of each node that is to start here, unless the node is at that address already. It compared the addresses as text, and so met the node's own process.

**Fix.** It also compares what they resolve to (`FreePorts.handsOver`).

**Tests.** `HostsTest.aHostThatIsGivenItsDnsNameAppliesThatItself` failed before. The script holds, and now also requires exit 0 and a checkout.

**Cost.** A look-up of both names, for a node whose address changes.

**Since [the control group](../control-group.md),** a running host keeps its address: `apply` refuses, and says to stop that host first. The script went with the old mechanism, and the test has the new steps.

# Hosts that are restored with different token keys all serve

**Found by** trying a lead from the code on real processes.

**How it showed.** A trial restore had rotated and retired the token key, so `restore` asked whose keys to use. Two hosts were given the original's, and the third the trial's, though the manual says to give all the same.
All three were started at once. `up` exited 1 on each and named the clash, but the nodes ran on. The third gateway gave 401 to valid tokens, and took the trial's. It showed in all three runs.

| Other ways to get it wrong, once each | Result |
|---|---|
| The trial's host is started 8 s before the others | Their `up` exits 2, and nothing is served. |
| The store's one host has the trial's key, and a gateway's host the original's | That gateway does not serve. |

**Cause.** The third host inherits the trial's `replaced-token-keys`, which names the original's key. The other replicas conclude that they have missed a rotation, and do not object (`TokenKeyWitness.isBehind`).

**Still open; nothing was built.** To the nodes this is the same as a rotation that two hosts were silent for, after which [the gateway must serve](seats-skipped-host-blocks-gateway.md). Taking that rule out would bring the outage back.
Left to try: `restore` records the keys that it was told not to use, and a replica objects to those, whatever a gateway says was replaced.

**Test.** [The script](../harness/finds/ops-restored-hosts-take-two-keys/run). Its control holds.

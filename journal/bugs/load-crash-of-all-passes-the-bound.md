# After every node has crashed, the ledger gets 1.21x

**Found by** [timed drills of the fixes](../last-checks.md#timed-drills), at 80,000 requests a second on 32 quiet cores.

**How it shows.** Three seconds after the crash ended, the ledger got 96,692 attempts in a second and the store 96,783, on a base of 79,923. That lasted for 1.3 s.
In that run the gateways stayed at 1.161x and pricing at 1.176x. The other two runs of 882b99bc reached 1.175x and 1.199x, and three of 1120b0c4 at most 1.180x. An earlier set had one failed run of three on each side, whose figures were not kept.

**Cause.** Not found. The excess arises behind the gateways, so checkouts that [waited for a price](edge-price-waiters-pass-the-bound.md) at a cold pricing node may have left together. Nothing was tried.

**Test.** [The script](../../harness/finds/load-crash-of-all-passes-the-bound/run) has the same scenario, and is expected to fail now and then. It has not itself been run at that rate. In one run at 2,800 a second the ledger got 1.25x, and the gateways showed [another bug](load-crash-of-gateways-passes-the-bound.md).

# A gateway that was down during a retirement goes on taking the key

**Found by** an independent tester, from the code, and then reproduced in 2 of 2 runs.

**How it showed.** A gateway's host was down during `rotate token --retire`. When it returned, a checkout signed with the retired key got 201 there.

**Cause.** `KeyPrints.fit` ignores a key that a gateway accepts beyond the cluster's.

**Still open.** `status` on another host names it, which is no fix. `harness/finds/seats-returning-gateway-takes-retired-key/run` shows it.

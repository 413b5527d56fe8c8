# After an upgrade a gateway exits, if 0.4.0 rotated its key

**Found by** an independent tester, trying to break the latest fixes.

**How it showed.** 0.4.0 rotated the token key on the only host with gateways. After the upgrade the gateway exited, and nothing served.

**Cause.** `TokenKeyCheck` takes the store hosts' key for the cluster's, and 0.4.0 never brought that up to date.

**Still open.** No fix has been tried. Release 0.4.0 does not have it. The fix that brought it stays, since the bug that it cured let a foreign key issue money. `harness/finds/seats-upgrade-ends-rotated-gateway/run` shows it.

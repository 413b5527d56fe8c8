# A rotation passes a silent store host, and the gateway cannot restart

**Found by** an independent tester, trying to break the latest fixes.

**How it showed.** `rotate token` exited 0 while the store's host was paused. The gateway's next start ended with "another token.key".

**Cause.** `Rotation.matters` skips a silent node that is no gateway, but `TokenKeyCheck` lets just those hosts decide.

**Still open.** No fix has been tried. Release 0.4.0 does not have it. The fix that brought it stays, since the bug that it cured let a foreign key issue money. `harness/finds/seats-rotate-skips-silent-store-host/run` shows it.

# Open: refused replace changes control group

**Found by** a model-run outside test of the operator's tools.

**How it shows.** If the control group has no leader, a `replace` that is refused can already have declared a control member lost.

**Tried.** Leaving the control group alone while a named replica answers made the script pass. `HostsTest` did not finish on a busy machine, so the change was left out. So was one for `replace --host`, which gives the other hosts this host's settings of tiers.

**Test.** The script of this name, which is expected to fail.

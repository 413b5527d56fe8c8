# A restore leaves hosts with two authorities, if only some have its key

**Found by** a model-run check of the fix for [a restore that lost clients' trust](ops-restore-on-several-hosts-loses-trust.md), which caused it.

**How it showed.** Three hosts got a copy of one folder from `init`, two of them without `tls/ca.key`. `restore` succeeded on all. `up` then failed on all, and named the hosts with another authority.
Release `1120b0c4` starts, though clients with the old `ca.pem` cannot connect to it.

**Cause.** Each host decides alone. One with the key takes the backup's authority, and one without keeps the folder's.

**Open.** A host without the key has the same files whether the others have it or not, and `restore` talks to no other host. If none has it, the operator wants the folder's authority kept.
Exchanging every authority that `init` made would end the split, but would also leave no way to refuse a leaked one. Undoing the fix would bring back a worse bug: that one followed the manual's steps, and no command reported it.

**The way out.** Copy `ca.pem`, `node.*` and `gateway.*` from `tls/` of the host with the key to the others.

**Test.** `BlueprintTest.aHostThatWasNotGivenTheAuthoritysKeyStillEndsWithAnotherAuthority`, expected to fail.

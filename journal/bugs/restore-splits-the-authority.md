# A restore leaves hosts with two authorities, if only some have its key

**Found by** a model-run check of the fix for [a restore that lost clients' trust](ops-restore-on-several-hosts-loses-trust.md), which caused it.

**How it showed.** Three hosts got a copy of one folder from `init`, two of them without `tls/ca.key`. `restore` succeeded on all. `up` then failed on all, and named the hosts with another authority.
Release `1120b0c4` starts, though clients with the old `ca.pem` cannot connect to it.

**Cause.** Each host decides alone. One with the key takes the backup's authority, and one without keeps the folder's.

**Fix.** A host decides by `ca.pem`, which all hosts share. An authority that `init` made is exchanged, and an operator's stays. A host without the key signs its certificates with the backup's, and deletes that again.

**A wrong guess.** This was first rejected for leaving no way to refuse a leaked authority. But nothing runs between `restore` and `up`, so `tls/` can be replaced then.

**Cost.** Taking `tls/ca.key` away no longer keeps the authority of `init`.

**Test.** `BlueprintTest.aHostThatWasNotGivenTheAuthoritysKeyGetsTheSameAuthorityAndNoKey`.

# A restore trusted a removed issuer

**How it showed.** A model-run outside test replaced an issuer on the hosts that had gateways, as the manual said, and took a backup on the store's host. The restored cluster accepted the removed issuer's tokens, as an operator's, and refused the new one's.

**Cause.** A backup keeps the topology of the host that takes it, and `issuers` is a setting of each host.

**Fix.** The manual says to edit every host, and to take a new backup. With both hosts edited, the restored cluster gave 401 to the removed issuer and 200 to the new one.
`restore` prints each issuer that the new cluster accepts, before anything starts. Nothing checks that hosts agree.

**Test.** `ProviderSignInTest`.

## Again, with a backup from before the removal

**Found by** a model-run review of the manual's caveats. The control group had made all hosts agree, but on real processes a restore still gave 200 to an issuer that was removed after the backup.

**Cause.** No backup can witness a later removal, so advice was no fix.

**Fix.** A restore leaves all issuers out, as it does the token key, and prints them as lines for the topology. A folder from `init` keeps those that its operator named.

**Cost.** After a restore into a new folder, providers' tokens get 401 until an `apply`.

**Test.** `ProviderSignInTest`, which used to require that they come back.

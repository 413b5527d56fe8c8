# A restore trusted a removed issuer

**How it showed.** An independent tester replaced an issuer on the hosts that had gateways, as the manual said, and took a backup on the store's host. The restored cluster accepted the removed issuer's tokens, as an operator's, and refused the new one's.

**Cause.** A backup keeps the topology of the host that takes it, and `issuers` is a setting of each host.

**Fix.** The manual says to edit every host, and to take a new backup. With both hosts edited, the restored cluster gave 401 to the removed issuer and 200 to the new one.
`restore` prints each issuer that the new cluster accepts, before anything starts. Nothing checks that hosts agree.

**Test.** `ProviderSignInTest`.

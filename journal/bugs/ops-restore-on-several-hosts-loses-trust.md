# A restore on several hosts drops the certificate authority

**Found by** a model-run outside test of the operator's commands.

**How it showed.** After `init` and `restore --host`, clients with the old `tls/ca.pem` could not connect, and no command said so.

**Cause.** `Seeding` puts the backup's authority back only in a folder that does not come from `init`.

**Fix.** It does so in every folder that has an authority's key, and issues the two certificates anew. Without that key the certificates are the operator's, and stay. A restore that was interrupted after that must be finished from a backup with the same topology and authority.

**Cost.** The manual used to say that such a folder keeps its certificates. Whoever wants a new authority now rotates it after the restore. (The key [no longer decides](restore-splits-the-authority.md).) A host without replicas must run `restore` too, as the manual says.

**Test.** `BlueprintTest.aFolderFromInitGetsTheAuthorityThatClientsTrustUnlessItsCertificatesAreTheOperators`, and the script of this name in `harness/finds`.

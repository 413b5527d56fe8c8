# Turning `tls` on gave each host its own certificate authority

**Found by** a model-run outside test, who followed the manual: `down`, edit and `up` on three hosts. Every `up` exited 1.

**Cause.** Any folder without an authority made a random one.

**Fix.** When TLS is turned on in a folder of several hosts, the authority's key is derived from the link key and the token key, so all hosts come to the same.
Its serial comes from its public key, because the certificates that it signs name it by that. A new cluster's authority is random as before, and so is the one after `tls/` has been deleted,
or replacing certificates would change nothing.

**Test.** `SetupTest.hostsThatEachTurnTlsOnTrustEachOtherUntilCertificatesAreReplaced`.

**Cost.** Whoever has both keys of that moment can make certificates, also after the keys have been rotated. They lie beside `tls/ca.key` on every host, so a leak of the folder always called for new certificates.

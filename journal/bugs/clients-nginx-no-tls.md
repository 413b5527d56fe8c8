# The nginx file did not say how to reach gateways with TLS

**Found.** A model-run outside test put the addresses of a cluster with TLS into `ops/nginx.conf`, which asked for nothing else. Every write got 503.

**Cause.** The file spoke plain HTTP, and gateways off loopback use TLS.

**Fix.** The file has the lines for TLS, with the certificate verified, and says when to use them. It cannot choose by itself: it needs the path of the
cluster's authority, and falling back from one protocol to the other would let tokens leave in the clear. nginx matches no IP address in a certificate, so for
a cluster of IP addresses the name is the certificate's subject.

**Test.** `harness/finds/clients-nginx-no-tls/run`, which follows the file's instructions. The tester's version changed only the addresses, and still fails.

**Cost.** None.

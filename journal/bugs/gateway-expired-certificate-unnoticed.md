# `up` succeeded with an expired gateway certificate

**How it showed.** Clients failed with "certificate has expired", and neither `up`, `status`, the log nor a metric mentioned it.

**Cause.** Nothing read a certificate's dates. Our own tools pin the certificate, and ignore them.

**Fix.** No node starts with a certificate that is out of date: its link's, the authority's, or a gateway's. A running node exports each one's expiry, and from 14 days before it says so in `status` and its log. `CertificateExpiring` fires then too.

**Rejected on paper.** Refusing in `up`'s set-up, which `restore` and `replace` share: an old backup must still open. Failing `/readyz` at the expiry: all gateways would leave their balancer in the same second, open connections still work, and a restart mends nothing.

**Test.** `CertificateWatchTest`, on a clock of its own.

**The rest of a chain.** The first fix read only the first certificate, and a model-run outside test started a gateway whose intermediate had expired. Any in the chain is now reported. Only the first stops a start, since clients may build another path than the rest gives.

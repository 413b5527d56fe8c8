# Nothing paged without gateways, and a group of five lost votes unreported

**Found by** a model-run review.

**How it showed.** Under `promtool`, no rule paged for gateways that were all down. `ReplicaVotedOut` was silent for four voters of five, and fired for a group of one.

**Cause.** `PaymentsFailing` reads what the gateways count. `ReplicaVotedOut` compared with 3.

**Fix.** `NoGateway` pages. Replicas export `tallowpay_store_seats`, with which the voters are compared.

**Test.** The last two cases of `ops/alerts.test.yaml`, which failed before.

**Cost.** `ReplicaVotedOut` is silent while a leader runs a release without that metric.

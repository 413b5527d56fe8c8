# The shipped manifests left the admin ports open to every pod

**Found by** a model-run reading of the manual's defaults.

**Cause.** Prometheus needs `public_admin`, and nothing narrowed it. The ports show callers' ids and the cluster's layout.

**Fix.** A NetworkPolicy opens only the gateways' port to all. No Kubernetes cluster has run it.

**Test.** `KubernetesTest.onlyTheGatewaysPortIsOpenToEveryPod`.

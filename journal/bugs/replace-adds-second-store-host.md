# `replace --host` left a cluster with two store hosts

**Found by** a model-run comparison of the manual's promises.

**How it showed.** A one-host cluster got two more hosts in `topology.yaml`. `replace store-1 --host b` then added b alone, although a topology with two store hosts is refused.

**Cause.** That rule was checked on the file, and `replace` takes one host out of the file.

**Fix.** `replace` refuses this before it changes anything. The replica can be rebuilt where it is, and `apply` then adds both hosts.

**Test.** `ReplacementTest`. `harness/finds/ops-restore-refuses-own-topology` showed it on real processes, and now ends at the refusal.

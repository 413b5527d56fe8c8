# A drill with faults on the callers' link fails by chance

**Found by** a [review of the tests](tests-made-strict.md). It was the second scenario of `NetworkFaultsTest`.

**Cause.** Of its [three causes](network-faults-test-fails-by-chance.md), two are not fixed: the first fault catches checkouts that count as warm, and refusals are slow on busy cores.

**Still open.** [The script](../../harness/finds/load-faults-on-callers-link-fail-by-chance/run) has the same load, faults, seed and limits. Four more runs of the scenario, on starved cores, gave three failures and a void run. The script passed when the machine was less busy.

**Cost.** `./tallowpay test` no longer runs this drill. The first scenario, on the links between nodes, stays there; it failed one of five runs on two busy cores.

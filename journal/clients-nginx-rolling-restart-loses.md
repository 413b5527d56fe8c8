# Graceful restarts behind nginx lose checkouts

**Found by** an independent tester.

**How it showed.** Two gateways were restarted in turn under 500 checkouts a second. 176 of 39,017 ended `REFUSED` with 429 `retry_budget`; after the changes to ops/nginx.conf, 48 of 29,097.

**Cause.** From the code and the metrics: `SurgeHold` starts a hold at every restart, and when a peer falls silent, though behind nginx no request went missing. It divides the usual rate by smoothed demand, while nginx moves half the traffic at once.

**Still open.** No fix has been tried. `harness/finds/clients-nginx-rolling-restart-loses/run` shows it.

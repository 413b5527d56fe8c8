# Beside a dead machine, nginx uses up short deadlines

**Found by** an independent tester, trying to break [the fix for a dead machine](clients-nginx-redraws-dead-machine.md), which caused it.

**How it showed.** With one of two gateways' machines dead, half of the checkouts with a deadline of 1 s expired. Before that fix a quarter did.

**Cause.** The round after a timeout counts 0.55 s as spent before it is.

**Still open.** No fix was tried. The earlier one stays, since the default deadline of 2 s lost checkouts without it and loses none with it. `harness/finds/edge-nginx-spends-short-deadlines/run` shows it.

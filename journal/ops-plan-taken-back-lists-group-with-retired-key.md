# A store group whose plan was taken back comes into service with a retired key

**Found by** an independent tester, trying to break [the same fix for gateways](ops-plan-taken-back-keeps-retired-key.md).

**How it showed.** Three new store hosts froze during a growth. The plan was taken back, the token key was rotated and retired, and the plan was applied again. They woke, and `apply` listed their group.
A spare gateway whose host had missed the rotation then started while the first group was paused. The new group confirmed its key, so the retired key paid there and the new one got 401. `status` names the hosts.

**Cause.** Nothing checks the token key of an arriving replica that is already running.

**Still open; nothing was built.** Left to try: `apply` lists a group only if two of its replicas have the cluster's key. It must allow for hosts that missed a rotation under 0.4.0.

**Test.** [The script](../harness/finds/ops-plan-taken-back-lists-group-with-retired-key/run). Its control holds.

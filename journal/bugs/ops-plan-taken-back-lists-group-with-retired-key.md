# A store group whose plan was taken back comes into service with a retired key

**Found by** a model-run outside test, trying to break [the same fix for gateways](ops-plan-taken-back-keeps-retired-key.md).

**How it showed.** Three new store hosts froze during a growth. The plan was taken back, the token key was rotated and retired, and the plan was applied again. They woke, and `apply` listed their group.
A spare gateway whose host had missed the rotation then started while the first group was paused. The new group confirmed its key, so the retired key paid there and the new one got 401. `status` names the hosts.

**Cause.** Nothing checked the token key of an arriving replica that was already running.

**Fix.** Just before it lists a new group, `apply` asks its replicas and the gateways for their keys. It waits while two replicas of a group are silent or have missed a rotation, and names them.
A replica has missed one if it has only keys that the gateways have retired or are about to, or if it lacks the folder's key and has one that the folder has replaced. A key that is still waiting counts, so a rotation under way holds nothing up.

**Rejected on paper.** Comparing with the folder alone: an `apply` that froze on a new host wakes with the same old key. Failing at once: for a moment, the only gateway that answers may be the stale one.

**Test.** `StaleGroupTest` failed before. It also gives two of the hosts the key, and finishes the growth. The script holds, also with `--control`.

**Cost.** One more question in a growth, which a silent gateway delays by 3 s. With such a group, `apply` gives up after three minutes and says what to copy.

**Limit.** A replica that may have missed a rotation under 0.4.0 is not judged, since it goes by the first gateway that it hears from. Nor is a seat that moves within a group. If no gateway answers, an `apply` on a host that has missed the rotation too cannot tell.

**Since [the control group](../control-group.md).** A new store group gets slots only once it refuses retired keys now. The script went with the old mechanism, and `SimulationTest` has its case.

# Advances of a window's spare added up over flows and gateways

**Found by** a model-run outside test, in a change that was never released.

**How it showed.** After a 4 s stall in light traffic, pricing received 1.40 times its organic calls. With closes beside a busy flow it was 1.35, and with quiet gateways beside a busy one 1.25. Release 0.4.0 stayed under 1.2 in the first two.

**Cause.** The attempt on [expiring waiters](record-waiters-expire-in-light-traffic.md) advanced a window's whole spare to each flow, and each gateway judged from its own rate whether the edge was light. The bound is for a tier, over all flows and gateways.
Its tests had one flow, spread evenly.

**Fix.** The advance is removed. A right one needs a single account for the whole edge, and each gateway's knowledge of the others' rates and booked retries. That was [built later](record-closes-starve-in-light-traffic.md).

**Test.** The script's three cases now have 1.15, 1.20 and 1.14, in one run each on a busy machine. The second, `--closes`, had exactly 1,200 calls for 1,000, so it has no slack. No unit test was added.

**Cost, until then.** In light traffic [waiters expire](record-waiters-expire-in-light-traffic.md) and [closes are late](record-closes-starve-in-light-traffic.md) again. The closes are slower than in 0.4.0, which let them pass outside the bound.

# After a quiet gateway's pause, an idle cluster refused a third of its requests

**Found by** a model-run outside test, in a change that was never released.

**How it showed.** Four gateways shared 60 checkouts a second. One was frozen for 3 s. For 20 s after its return, all refused 26 to 40% of new checkouts, in five runs of five. Release 0.4.0 refused none.

**Cause.** The attempt on [simulated amplification](load-K19-simulated-amplification.md) let a hold start in light traffic. A gateway's allowance is then four tokens deep, and two are kept back from unmarked callers. Random arrivals overflow the other two.

**Fix.** That change is undone. It had cured only a simulated case, whose callers did not show this cost.

**Later** it came back for up to eight gateways, once the [allowance was deep enough](edge-shallow-hold-refuses.md). The rest of this entry is from before that.

**Test.** The script now refuses nothing. No unit test was added.

**Cost.** The simulated held link in light traffic breaks the bound again, as in 0.4.0. Gateways just above 40 a second [still refuse some](edge-shallow-hold-refuses.md).

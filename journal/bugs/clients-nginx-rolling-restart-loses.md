# Graceful restarts behind nginx lose checkouts

**Found by** a model-run outside test.

**How it showed.** Two gateways were restarted in turn under 500 checkouts a second. 176 of 39,017 ended `REFUSED` with 429 `retry_budget`; after the changes to ops/nginx.conf, 48 of 29,097.

**Cause.** From the code and the metrics: `SurgeHold` starts a hold at every restart, and when a peer falls silent, though behind nginx no request went missing. It divides the usual rate by smoothed demand, while nginx moves half the traffic at once.

**Fix.** The hold guards against two things: unmarked retries, and late copies of first attempts. A closed port makes no late copies. A stopping gateway now tells its row, and a new process
says whether others were serving when its first request came. Such a hold lets marked first attempts pass, and binds nobody while under 2% of requests are unmarked. A hold from a real silence in the last 20 s stays whole.

**Not chosen:** no hold at all when the row's total did not dip. Over the seconds of a restart, chance and the error of the usual rate hide a fifth of a second's traffic, which is the whole margin.

**Test.** `HandoverTest`: 179 first attempts were refused without the fix, and none with it. The script lost 67 of 38,893 before, and 0 of 38,090 after, with no 429 and a slowest call of 0.1 s.
In 240 simulated restarts after another fault, the same 16 pass the bound before and after ([K19](load-K19-simulated-amplification.md)); all have a tenth or more of foreign callers.

**Cost.** One more byte in the gateways' reports, which 0.4.0 ignores. Unmarked requests are held after a restart as before, and so is everything for 20 s after a crash: a peer cannot tell that from a cut.
A marking client whose connection was kept waiting by a cut that healed just as the new process opened is not held, unless it asks for room as ours does.

**On a busy machine.** With a load average near 90 on 32 cores, four runs lost 19 to 144 of over 40,000 checkouts, all with 429 `retry_budget`. Those had the changes of [nginx's last round](clients-nginx-redraws-distant-stopped-gateway.md) and [the client's scouts](clients-stay-with-cut-off-gateway.md).
Two runs without them lost none, but the slower one had the same burst of 429s, just before its load ended. A guess, not traced: a pause around the restart counts as a real silence, so the hold stays whole.

**One cause, traced.** A hiccup of 0.2 s leaves a ceiling for 13 s, which costs steady traffic nothing. But gateways divide it by their demand of the last half second, and a balancer moves half of the traffic at once.
Under the ceiling, demand now jumps to a tick's count if that is three standard deviations off and the fleet's is not far off. `HandoverTest.norDoesOneUnderTheCeilingThatAHiccupHasLeft` had 27 to 70 refusals, and has none. With four deviations it had up to 4.
With `--hiccups`, the script lost 76 of 43,314 on 1120b0c4, and now 0 of 33,523, in one run each on busy cores. Without, it lost none in two runs before the fix.

**Still open.** A restart within a second of such a hiccup still refuses a few, and so does one just after a bunch has filled the line. `HandoverTest.aStopStillRefusesThoseWhoWaitForTheCeiling` is expected to fail.

# The client after a graceful stop

**Found by** runs of the client on Java 17 ([closed-connections](../closed-connections.md)).

**How it showed.** A call took up to 11.7 s, and some were lost to `retry_budget`.

**Cause.** Java 17 fails every call on a connection that gets GOAWAY. One that is too old to return unasked is spread as after silence, and a return without a
ticket can be refused for good.

Two things at the other gateway made that slow. Room is earned by first attempts, and callers in a closed loop make none while they wait. And a token with over four retries at once was not believed, even where a place had been kept for it.

**Fix.** A stopping gateway tells its row. For 2 s the others lend up to 24 places together, out of the overdraft, and any token may take them. They are earned back over 10 s.

**Not chosen:** lowering the limit of streams to 0 before GOAWAY, so that Java 17 finishes its calls. Newer clients behind a TCP balancer, which lose nothing today, would fail their new calls.

**Cost.** During those 2 s, false retry marks can take places. With more calls under way than the loan covers, the rest wait for the spare as before.

`HandoverTest` has 16 such calls of one token: without the fix 4 got no room, and others were refused. With it the script's slowest call took 0.3 and 0.2 s in two runs, against 25.2 s just before.

**Test.** [The script](../../harness/finds/load-K32-client-slow-after-stop/run) has 16 callers pay in a closed loop while each of two gateways is stopped in turn.

**Runs.** One run on 4 cores: 8 of 25,832 calls were lost, and the slowest took 0.8 s. The first of them ended `UNKNOWN` after a 429 `retry_budget`. The control
lost none of 30,131. A first version read the account instead: it lost 7 calls, and one took 12.5 s, but identical reads fall under the rule for polls.

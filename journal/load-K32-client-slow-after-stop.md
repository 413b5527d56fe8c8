# The client after a graceful stop

**Found by** runs of the client on Java 17 ([closed-connections](closed-connections.md)).

**How it showed.** A call took up to 11.7 s, and some were lost to `retry_budget`.

**Cause.** Java 17 fails every call on a connection that gets GOAWAY. One that is too old to return unasked is spread as after silence, and a return without a
ticket can be refused for good.

**Still open.** No fix was tried with this test.

**Test.** [The script](../harness/finds/load-K32-client-slow-after-stop/run) has 16 callers pay in a closed loop while each of two gateways is stopped in turn.

**Runs.** One run on 4 cores: 8 of 25,832 calls were lost, and the slowest took 0.8 s. The first of them ended `UNKNOWN` after a 429 `retry_budget`. The control
lost none of 30,131. A first version read the account instead: it lost 7 calls, and one took 12.5 s, but identical reads fall under the rule for polls.

# Devices date their calls

A gateway takes a request for new if its `Began-Ms` is close to the gateway's own clock. Devices' clocks are often wrong, so our client has to learn the time. `CallDates` has the rule, for the Java client and the drills alike.

The gateway writes `Now-Ms` at some moment of the round trip. That bounds the offset on both sides, and says nothing more. The rules were compared by reasoning, and only the last was built.

| Rule | Where it fails |
|---|---|
| Take the middle of the round trip, as NTP does | An answer that waited 4 s at the gateway puts a right clock 2 s off, for every device of a stall. |
| Keep an offset within the bounds; else take the answer's time, plus at most 100 ms | A clock 20 ms ahead, whose answer a cut held for 4 s, ends up 3.9 s behind. |
| **The same, but move by at most twice the error that is proved** | It never makes a clock worse, in 100,000 random cases of `CallDatesTest` too. After a long wait it may need a second answer. |

**One offset for each gateway.** With one for all, a gateway with a wrong clock would teach it to its devices, and they would carry it to the healthy ones just when it dies. The price is one more misdated call after a move, from a device whose clock is wrong. Behind a balancer there is only one address, and so one offset.

**The wall clock, not the monotonic one.** A date that is counted on from the last answer would ignore a step. But the monotonic clock stops while a device sleeps, which is far more common.

**The first call is not corrected.** A device calls once in 25 s, and in a sale most calls are a device's first. So the gateway must stand a steady share of wrong dates, as it must for callers who never correct them. The drills do not hide this: each device learns only from its own answers.
The gateway could put its time in the SETTINGS frame that opens a connection, which precedes every first call. That was not built, and would not help behind a proxy.

**The drills' keys stay random,** since the header overrides the key's time, and the checker derives each key from the request's number alone.

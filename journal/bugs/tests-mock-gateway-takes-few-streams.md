# The load generator's mock gateway took only 100 streams

**Found by** model-run repeats of the tests on four overloaded cores, with pauses of 250 ms.

**How it showed.** `LoadGeneratorTest.aCallerWhoWaitsLongComesBackAsItLeft` failed in 2 runs of 3. Dozens of retries ended without a status after 0.5 s, with a budget of 2 s.
The mock logged `Stream 209 does not exist for inbound frame DATA`.

**Cause.** The generator puts up to 1,000 requests on a new connection before it has the server's settings. A gateway takes 4,096. `MockGateway` had Netty's default of 100, and closed the connection at more.
A pause gathered that many. The risk is highest on few cores, where one lane sends everything.

**Fix.** The mock takes as many streams as a gateway. No assertion changed.

**Test.** With the arrivals changed to bursts of 400, the test failed 2 times of 2 before, and passed 3 of 3 after.

**Wrong guess.** A status of 0 looked like a timeout on a slow machine.

## Three more in the same class

They showed with pauses of 300 ms, and the eight lanes of a machine with 32 cores.

| Test | Cause | Fix |
|---|---|---|
| `devicesWithConnectionsOfTheirOwnShareNoneAndLeaveADeadGateway`, 2 runs of 2 | A device whose dial takes over 950 ms asks for room. The mock never replied, so the call ended with no attempt. | The mock says that there is room. With every dial counted as late, the test failed 2 times of 2 before, and passed 2 of 2 after. |
| `aCallerWhoWaitsLongComesBackAsItLeft`, 1 of 2 | The starved mock took over 2.25 s to answer, and the attempt timed out. The test's record shows that; it was not made to happen on demand. | The class's attempts have 10 s. No assertion is about that budget. |
| `aSilentGatewaySlowsNobodyAndWarnsNobodyOff`, 2 of 5 | The starved mock had not read enough of the large requests when their callers gave up after 2 s. | Callers wait 10 s. The load ends after 2 s, so no more requests can be counted than before. With a mock that takes 60 ms a request, it failed 2 times of 2 before, and passed 4 of 4 after. Waiting for the count after the run was tried first, and failed 4 of 4: the connections had closed. |

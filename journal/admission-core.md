# One admission controller

**State: built, tested and measured beside today's edge. It does not serve yet.** Only tests and the drill policies `candidate` and
`candidate-catch-up` reach it. It breaks the promises less often, but fails 42 of today's 299 edge tests, and the adapters do not use it. The last section lists what is left.

## Problem

Admission had grown a mechanism for each failure: 14 of them, five with a margin of their own on the same spare fifth, assembled once for the gateway and once for the library.
A model had shown that six rules could do better. It left out fairness, graceful restarts and long faults, gave all gateways one shared memory, and assumed that devices know the gateway's clock.

## The design

It is in `dev.tallowpay.overload.admission`, with no thread, timer or socket. `ControlledEdge`, `Forwarding` and `Broadcast` put it on a gateway's loop.

| Rule | Where | Departure from the model |
|---|---|---|
| New or owed | `Bookings.classify` | Every refused write is remembered, marked or not. So a caller who lies about `Attempt` needs no rule. |
| One account | `SpareAccount` | It lends up to 170 sends of a window that the fleet has left unused and unbooked. That serves light traffic and the calls that a stop cuts off, in any size of fleet. |
| A short line absorbs chance | `Lines`, `Backlog` | Closes go first. A caller that cannot wait, such as a servlet, gets an overdraft of 16 instead. Nobody who expires in a line is called a timeout: it is a refusal, and counts as a slow one. |
| One cursor | `Bookings`, `Population` | Hints are durations. A heavy caller, a close, or one who only claims to retry gets no slot over 5 s off. Nor does a path that has been closed for over 10 s, for which nobody new waits. |
| One broadcast | `Report`, `Fleet` | Real messages, over two ways through the grid. The same report is the state that outlasts a restart. |
| One ceiling | `Ceiling`, `MissingRequests` | It is on only while requests are missing from the whole fleet. Traffic that merely moves starts none, nor do callers who rest on a live link. It delays before it refuses. |

`Invitations` answers the greetings of today's client, and goes when they do. The concurrency limit, stall detector, fairness and refusing unread are today's.

## Simulation

`DesignComparison` runs `SimulatedDrill`: real edges, limits and `Intention`, five manners of caller, and a backend at 70%. Gateways take no CPU time there, so nothing is refused unread.
I tuned on storms 1 to 80 and on seed 1 of the single faults. **The seeds below were run once, after the last change.**

| | Runs | Broken: today, new | Worst window behind | Finished, of those who met a fault | Served first time, from 2 s after |
|---|--:|---|---|---|---|
| Single faults, 4 gateways at 1,000 a second (seed 101) | 52 | 0, 0 | 1.186, 1.181 | 79%, 85% | 99.2%, 99.7% |
| The same, 40 at 50 a second | 52 | **13, 0** | 1.223, 1.184 | 68%, 79% | 96.0%, 99.0% |
| Random double faults (seeds 1001 to 1200) | 200 | **7, 5** | 1.382, 1.186 | 58%, 66% | 97.2%, 98.8% |

Today's 20 breaks are ten of the bound behind the gateways, nine of recovery, and one of slow refusals. The new five are:

- Four of slow refusals, at 1.2 to 11% of all, where a stall overlaps a freeze or a crash (storms 1025, 1085, 1096, 1128). **Here it is worse than today's.** I take the cause to be attempts that wait in a line when their path closes, and expire; I did not trace these four.
- One of 1.202 at the gateway, where a link's delay ends while booked retries return (1021).

### Steps

Broken runs, of 104 single faults and 80 storms. Steps with several changes were not taken apart.

| Step | Single | Storms | What showed it |
|---|--:|--:|---|
| Today's edge | 17 | not run | |
| First version | 18 | not run | |
| First attempts no longer wait behind retries that lack credit; less is earned under the ceiling; slots follow the lowest recent rate; only a closed path refunds. Two changes of the model, below. | 12 | 22 | Stock callers never recovered from a reset: a retry waiting for credit blocked the first attempts, for which there were tokens. A surge that was refused only after 2 s had become the usual rate (1.225). |
| A gap of under 1 s counts as missing for certain; a restart keeps the ceiling and skips 6 s of slots | not run | 19 | A delay at half the gateways passed for chance (1.285). |
| An unmarked request may look new three times | not run | **7** | Up to 1.529 after a cut. With no repayment by a surplus at all: also 7. |
| Those whom the ceiling held change places with newcomers when it ends | 1 | 7 | 279 of 470 slow refusals after a freeze |
| A server's part of the ceiling uses the lower of its reported and present demand, as soon as all have been heard | 0 | 3 | Parts added up to over 1 while a burst faded (1.217). |
| Refunded credit is not kept | | | 160 gateways each held one through a stall: 1.206 to 1.212, in today's test at 3 calls a second. They now keep the bound. |

The two changes of the model apply to both designs, and came after today's 17. Its tiers now refuse early or not at all, and its answers say when they were sent on, as the real ones do.

### Wrong guesses

- **That the ceiling may end once as many requests have come as were missing.** That holds for marked callers. An unmarked one comes as a late copy and again as a retry. It was the largest single error.
- That the excess at 3 calls a second came from loans that others had not yet heard of. Holding some back changed nothing there, and cut the finished share of a small fleet from 75 to 65%. I took it out.
- That the fleet's sum falling is always a silence. It fired one tick before the evidence of a live link came, and held callers who had only rested. That evidence now excuses a silence of under 0.6 s.
- That a send which never left may always be refunded. A stand-in that refused at once without saying that it had been reached took the bound to 2.15.

## Real processes

Two gateways, one pricing node, one ledger and three replicas, with the generator, on four cores of a busy machine. **One run each**, so small differences mean nothing.
Cells are today's, then the new. The first four rows are of the version before the last two steps. The load is 4,200 checkouts a second.

| Drill | Verdict | Worst window: gateway; behind | Refusals' p99, ms | Recovery, s | Finished |
|---|---|---|---|---|---|
| `ledger-stall` | pass, pass | 1.170, 1.168; 1.178, 1.174 | 5, 2 | 0.1, 0.1 | 100%, 100% |
| `waiting-shoppers` | pass, pass | 1, 1; 1.156, 1.186 | none | 0.1, 0.1 | 100%, 100% |
| `mixed-crowd` | pass, pass | 1.169, 1.169; 1.176, 1.182 | 5, 21 | 0.1, 0.1 | 78.5%, 78.2% |
| `all-gateways-silent` | pass, pass | 1.149, 1.166; 1.150, 1.167 | 53, 96 | 0.1, 0.1 | 100%, 100% |
| `ledger-stall-10s` | pass, pass | 1.165, 1.163; 1.178, 1.170 | 4, 5 | 0.1, 0.1 | 49%, 49% |
| Both gateways crash for 4 s, mixed callers | pass, pass | 1.172, 1.170; 1.152, 1.159 | 36, 8 | 2.9, 2.2 | 45%, 44% |
| Both freeze for 4 s | pass, pass | 1.139, 1.169; 1.139, 1.157 | 54, 55 | 0.1, 0.1 | 71%, 79% |
| They are restarted in turn | pass, pass | 1.001, 1.002; 1.010, 1.010 | 4, none | 0.0, 0.1 | 100%, 100% |
| 120,000 checkouts a second for 20 s, then 8,000 | **fail**, pass | **1.394**, 1.186; **1.272**, 1.183 | 132, 144 | | |

- In the last row, goodput at two samples was 50,000 to 55,000 a second with a median of 35 ms, and 72,000 to 81,000 with 150 to 180 ms. Refusals were slow under both.
- `catch_up` at capacity, on `waiting-shoppers`: the queue was gone within 2 s of the end of the stall, against about 24 s. The worst window was 5.0, so the drill failed, as it should. Paced, that run had 1.182.
- **Fairness is not shown.** `flash-crowd` passed under both at 15,000 and at 60,000 requests a second, as did 60,000 checkouts a second, but none of those filled the cluster. At 120,000 the
  new one's run was void, since the generator lagged; it measured 92% of bystanders finished, and 1.344 at the gateway. Today's was not run there.
- `mixed-crowd` does not reach 90% under either.

## Size

Main sources of `library/overload` and `gateway/admission`, comments included. Constants are lines with `static final` and a number or a `Duration`.

| | Files | Lines | Constants |
|---|--:|--:|--:|
| 5835c905 | 92 | 7,966 | 233 |
| The controller, and its edge | 24 + 4 | 2,429 + 491 | 63 + 9 |
| What they replace | 31 | 4,133 | 132 |
| After the switch (calculated, with the rest as it is) | 90 | 6,869 | 179 |

**The aim of half the lines and 100 constants is missed by far.** The model's 340 lines had no messages, restarts, light traffic or comments. And some 3,900 lines are untouched: limits,
fairness, tickets, refusing unread, and the library's `service` package. Item 5 below would trim those, but not to half.

## Left for the switch

1. **Today's tests.** `-Dedge=CONTROLLED` runs them on the new edge. Of 57 that fail, 15 are expected failures that it cures, among them 9 of the 10 in `OpenAmplificationTest`. The other 42:

   | Tests | Cases | Gap |
   |---|--:|---|
   | `LightTrafficTest` | 15 | They want 190 of a window's 200, with room kept for closes and slots. Of 190 waiters, 175 to 187 are served. |
   | `ClosingTest` | 7 | When every refused caller closes its key, those in doubt are no longer first. Closes that alone exceed the spare may be late; check that this is each case's reason, and restate it. |
   | `AmplificationTest`, served afterwards | 6 | 93 to 98% where 98% is wanted, mostly with callers who back off blindly after a silence of 8 to 10 s |
   | The same, finished | 6 | 54 to 75% at 3 calls a second for each gateway (90% wanted): credit takes 2 s to earn there. 76% in a small fleet (85%). 99.8% after one of 12 froze (99.9%). |
   | Light polling | 2 | At 40 and 200 a second, refused polls keep the ceiling on for a minute, and 27 to 50% of them need a retry. **This is a defect.** |
   | A gateway that starts after a stall | 1 | It copies no keys, so 94% are served first time. Port `RefusalCopy`. |
   | `EarlyRefusalTest` | 2 | A stale request's body is parsed before it is refused. A retry on loan is not marked. |
   | `HandoverTest` | 1 | Unmarked traffic that did not exist before a restart is not held. |
   | `DesertedGatewayTest` | 1 | Waiters are sent elsewhere from a gateway that never had traffic. |
   | News in a large fleet | 1 | All refusals are broadcast. Measure that, and the reports, at 160 real gateways. |

2. The slow refusals of the four storms above.
3. **The library.** `EdgeDesk` must submit jobs that cannot wait, which the controller's tests cover, and something must call `tick` when no request comes.
4. **The gateway.** The topology's `catch_up`; a synced `ReportStore` in place of `RateFile` and the drills' `ReportFile`; the four gauges, from `status`; a version byte, since `Broadcast` and the old
   messages cannot meet in a rolling upgrade and a bad report throws; a limit on one address's greetings; and evidence of a live HTTP/1.1 link. Without that a script that rests is held to its usual rate for 30 s, which today's count of callers spares it.
5. **Delete** `Allowance`, `AppointmentBook`, `Doubts`, `Excess`, `Headroom`, `Pacer`, `Polls`, `RecentMix`, `Reception`, `RetryPermits`, `ReturnAccount`, `RowTraffic`, `Shortfall`, `SilenceWatch`, `SurgeHold`, the old
   `TrafficClass`, `UsualRate`, `Witnesses` and `Swamping`; and the gateway's `AwaitedCloses`, `Backlog`, `CoordinatedEdge`, `EdgeHeadroom`, `FlowAdmission`, `Job`, `Neighbours`, `RefusalCopy`, `RefusalGossip`, `RowHold`, `TicketTrust` and `RateMemory`.
   Then trim the trust and the answers from `RefusedKeys`, `stuck` from `WaitQueue`, and most of `RetryBudget`; fold `Lateness` into `CatchUp`; and drop the two drill policies.
6. Run the system tests on it, a flash crowd with the generator on cores of its own, and a gateway that is sent more than it can refuse. Rewrite the manual's page.

# Taking the library into other people's services

The platform owns its transport, its threads and its clients. A gRPC or Spring service owns none of them. The question was
how much of the design survives that, without a second limiter, budget or book.

## One assembly, three translations

The budget, book and tickets were wired together inside the gateway, against its own types. They moved into `overload`
("Move the reception of retries into the overload library"), and the gateway's tests passed unchanged. Within minutes the
gateway needed two fixes to that logic, and the adapters got both by rebuilding. Above it sit a `Door`, a `Route` and an
`Errand`, which know no protocol.

**Edge or inner is stated, not detected.** A header could have told a service that a guarded caller stands before it. But a
stranger can send that header, and a probe passes every budget. One word a service was the price of not trusting it.

## What a borrowed server hides

Tallowpay's limit is told how long each call queued. Elsewhere much of the queue is out of sight.

| Queue | Options | Choice |
|---|---|---|
| gRPC's executor | Time it in an interceptor, or in a stream tracer | The tracer. An interceptor runs after the wait. |
| Tomcat's | Report the part that is known, or report nothing | Nothing. A report of zero would be believed, and the caller's limit would never bind. Without one it infers. |
| A pool inside the handler | Leave it to callers, or put a gate around the handler | The gate. A gRPC server would otherwise report no queueing while its pool drowned. |

In `DoorTest`, in simulated time, handlers share one worker of 2 ms and are offered twice its capacity. In the last 10 s the
gate let the worker serve 5,000 calls of a possible 5,000, with at most 22 waiting. The other options were not built.

That gate counts a handler that ends in a refusal as alive. If it did not, one stalled dependency would look like a stalled
service, and close the paths that do not use it.

## Hidden retries

grpc-java's `RetriableStream` showed that a pushback of zero or more causes a retry whatever the status code, and that a
negative one forbids it. So a stock client follows the appointment book with no library at all. It cannot carry a ticket, so
its retries are walk-ins, but they arrive at the booked pace: 1.167 at the edge in each of the three runs on quiet cores.

The JDK's `MultiExchange` resends a GET whose connection closes unanswered; `HiddenRetriesTest` sees two requests. The plan
was to count these, but the resend happens below anything that a wrapper can see. The one switch is a system property that
also stops redirects for the whole process. Setting it silently could break another client, and a warning would leave the
retries on. So `wrap` throws until the application has chosen.

## Streams

A stream's length is neither latency nor a stall: eight quiet subscriptions would close a gate in 150 ms, and a thousand would fill its limit. Holding a place until the
first message fails for the same streams. So a stream passes the deadline, the queue's bound and the retry budget as it opens, and gives its place back at once.

## A lull or a pause

When nobody has looked at a gate for 100 ms, the calls' silence may be the caller's own pause, with the answers waiting in its socket. The gate gives that the benefit of the
doubt once, so a service with few calls took twice as long to see a stall. The adapters' clock now has a heartbeat, and knows. It runs on the JDK's shared timer, which an
application can block; that only brings the doubt back, and so it is not used to date requests, where a false pause would refuse them.

## Judging the examples

Counting arrivals inside a service would put all the calls of a freeze into the second of the thaw, and put counters into
the examples. The check counts on the wire, through a relay before each service.

All runs on a shared 32-core machine, at 200 requests a second. Each cell is the worst service's amplification, then recovery.

| Cores | gRPC | gRPC unguarded | Spring | Spring unguarded |
|---|---|---|---|---|
| 12, shared with builds | 1.176, 0 s | | 1.182, 0 s | |
| 12, saturated (load over 60) | 1.190, **never** | 1.063, 0 s | **1.850**, no goodput even before the freeze | **2.049**, **never** |
| 12, saturated | | | **1.230**, 0 s | |
| 2, two runs | 1.178 and 1.182, 0 s | | 1.172 and 1.171, 0 s | **1.755**, 0.7 s (one run) |
| 2, while the system tests ran on them too | **1.233**, **2.5 s** | 1.160, **2.1 s** | **1.430**, 1.5 s | |
| 2, with other work measured at 10 to 50% | 1.167, 0 s | 1.024, 0 s | 1.168, 0 s | |

The limits and the load were the same throughout. In the failed run on two cores, the unguarded chain beside it lost half of
its goodput in the same second, which points at the machine. But the guarded chain lost all of it: at 200 requests a second,
a pause of 150 ms is a stall, and is refused as one. On a starved machine the library turns slow answers into refusals, and
their retries use up the room under 1.2. That is a real cost.

Was it slowness, or pauses? With two and then six busy loops on the same two cores, both examples passed every time, at the same figures as on quiet cores. Stopping
the callers and all but the last service for 250 ms every 3 s failed the gRPC chain twice in two runs, and not Spring's one run. The library's metrics showed every limit at its
ceiling, and about 60 calls refused by the edge after some of the pauses. We had expected a limit that took the pause for a queue. It is most likely the hold after a silence: at 200 requests a second the
pause leaves a backlog of 50, and a window of 1,000 with a full retry budget has room for 33. Letting the backlog through would pass the check and break the bound at any
higher rate, so the library was left as it is.

The unguarded gRPC chain was expected to fail, and does not. Nothing in it times out within 4 s, so nothing retries. The
check shows that the guarded chain keeps its bounds while refusing fast, not that this chain needed it. The unguarded Spring
service does fail: Tomcat's queue bursts onto the stock service at 4.25 times the rate.

## Cost per call

| JMH, ns a call | 1 thread | 4 threads |
|---|---|---|
| Gate and budget, first version (2 forks) | 186 ± 25 | 4,451 ± 5,989 |
| With the savings cap cached for 1 ms (3 forks) | 152 ± 13 | 1,056 ± 172 |
| Resilience4j, in the same two runs | 102 and 105 | 588 and 572 |
| concurrency-limits, likewise | 164 and 169 | 2,106 and 2,035 |

The budget cost more than the gate. A healthy service's budget is always full, so every call worked out the cap again, with
two exponentials, under the lock. The first four-thread figure is too noisy to say how much of that gain is real. What
remains is three clock readings and three locks. Sharing one reading would mean passing the time through every public
method, for a few tens of nanoseconds, and was left alone.

## Error paths

Stock tools found four faults, and they were of two kinds.

**The guard caused retries that could not help.** gRPC obeys a pushback whatever the status, and the edge gave one to every `RESOURCE_EXHAUSTED`, over the handler's own. That status also
means a quota or an oversized message. Matching grpc-java's description would have covered one version's wording of one case. Instead only a guard's word is overload, which needed no new field:
a guard sends `Retry-Share` with everything, and `Queued-Us` only with answers. The servlet wrote its hint at `setStatus`, before the application had named its own time. Taking the hint back would have left
the slot booked, and headers cannot be removed in every container. So it now decides at the last moment before the head can leave, at the price of wrapping the stream, the writer and the asynchronous context.

**The end of a call was heard in the wrong place.** gRPC's listeners run on an executor that may drop them, so places are now freed from stream tracers, on the transport's thread, on both sides.
The JDK's timeout ends with the response's head. Timing the future would miss a body that is read as a stream, so the deadline is in the body's subscriber.

# BoringSSL in place of the JDK's TLS

## The problem

The fault matrix runs in clear text. With TLS, at 85% of capacity on `small`, a 4 s freeze of the gateways gave a refusal p99 of 1.4 s, and a crash 1.9 s. The freeze also started expired work.

Both faults end with hundreds of handshakes at once. The JDK's took 1.5 ms each when warm, and a restarted gateway ran it cold, since neither the training nor the rehearsal used TLS.

## Options

| Option | Verdict |
|---|---|
| Keep the JDK's engine, and rehearse it | Not built. It would leave the 1.5 ms, and add its compiling to every start. |
| Handshakes on other threads | Not built. The machine has no core to spare at that moment, and the gateway would no longer be one loop. |
| **BoringSSL, through Netty's `tcnative`** | Chosen. A handshake costs under half as much, and native code needs no warming. The price is a third native library in the release. |

The rehearsal now uses TLS if the gateway does, which warms Netty's side of it. Eight handshakes are taken up in each turn, where it was three.

## The expired work

A caller cannot send until its handshake is done. When that had waited through a freeze, the requests behind it were dated from their own arrival, and so looked new, though their deadlines had passed. A connection's first
requests are now older by the time that each step of the handshake waited for the gateway. `ArrivalTest` has the case.

## Result

With the changes of [starved-gateway.md](starved-gateway.md), at 42,000 checkouts a second on two 8-core virtual machines (AMD EPYC), one drill each. No expired work was started.

| 4 s at the gateways | `hold` | `drop` | `freeze` | `crash` |
|---|---|---|---|---|
| Refusal p99 (ms) | 58, 53 | 17, 32 | 92, 121 | 100, 81 |

The run with 121 ms was void, because the generator stalled. A restart with TLS has no slack: the gateway opens its port about 3.4 s after launch, a second or two later than in clear text, and is still cold then.

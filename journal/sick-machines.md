# Leaving a sick machine

**Problem.** With one host of six 10x slower, up to 17% of checkouts took over a second. With one dead, 11% were lost. The store recovered within a second, and the devices never left: one calls every 15 to 25 s, so its own experience comes too late, and a starved gateway has no CPU to warn it.

**Outcome.** [The fleet judges each gateway](../docs/sick-machines.md), and another gateway tells the device. Two goals are missed: the p99 at 10x in most runs, and 90% of goodput on a narrow link.

The rig has six one-core hosts, each with a gateway, a pricing node, a ledger and two replicas. 9,000 Java clients send 600 checkouts a second. A real-time process takes part of one core. Faults last 20 s, and are judged after the first two. The goal is under 1% *bad* (lost or over 1 s), and twice the calm p99, which is 6 to 20 ms. Each cell is one run on a busy shared machine.

| Each row adds to the last | 2x: p99, ms | 10x: bad; p99 | Dead: bad; p99 |
|---|--:|--:|--:|
| 0.5.1 | 36 | 0.7%; 789 | Not run again |
| The verdict, the standby connection, and a lower margin for leaders | 7 | 15.7%; 2,561 | 24%; 15,712, straight after that |
| No ceiling for a shunned gateway's dated callers | | 0.5%; 885 | 1.9%; 15,013 |
| Devices return at once; leaders hurry; held calls are given up | | 0 to 0.7%; 168 to 763 | 0.25%; 32 |
| The final code | 16 | 0; 13 | 0.01%; 12 |

That last run met the goal for 2x, 4x, 10x and a dead host. At 10x it depends on how soon the leader goes, and most runs of nearly the same code missed it. No fault, a stall of 4 s, and all hosts 4x slower moved no device and no leader, in one run each.

## What failed, and wrong guesses

- **Moving the devices made 10x far worse.** The deserted gateway reported a silence, and the fleet put a ceiling of 1.04x on everybody. Dated requests wait under a ceiling once any other does, so the queue fed itself. A shunned gateway's silence is now excused if 98% of the callers date their requests. Late copies still start a ceiling by their dates, which is what [an earlier attempt](bugs/clients-dead-gateway-keeps-ceiling.md) lacked.
- **Returning at the next call** left devices away, and so without a standby, for tens of seconds. The next fault caught 1.9% of them.
- **A dead leader cost 0.27% of checkouts** even then. The calls that it held waited out their 30 s, since a dead machine closes no connection. They now end after 2.5 s, once another peer answers.
- **At 10x the leader's loop ran only every 150 to 300 ms,** so 400 ms of evidence took over a second, and the followers usually timed out first. Hurrying cut the shard's outage from 1.2 s to between 0.65 and 1.05. With no wait at all, a simulation moved leaders when all machines starved at once.
- **What is left at 10x is the bound.** The outage leaves about 150 calls queued or overdue, and the window has room for 180, which loans and retries share. So the queue lasts until the fourth second, at 0.1 to 0.5 s a call. Letting new calls pass it would meet the goal, and make those in it wait seconds. I did not build that.

## A standby connection, or TCP's acknowledgements

The other design needs no second socket: a device leaves when TCP has acknowledged nothing of a request for 0.7 s. It is in [experiments/](../experiments/sick-machines/unacknowledged.patch).

| A dead host, one run each | Lost | Over 1 s | p99, ms |
|---|--:|--:|--:|
| **Standby connection** | 0.01% | 0 | 12 |
| Acknowledgements, in a fault of 12 s on busier cores | 0 | 8.3% | 2,479 |

The second cannot see a slow or frozen gateway, whose kernel acknowledges everything, and it needs Linux. With 2 million devices, each of a dead gateway's would also wait and dial at its next call.

The standby's price is twice the sockets: 100,000 at each of 40 gateways, under the limit of 131,072. That is 30 GB over the fleet by an earlier estimate, which I did not measure. In calm it adds one exchange in four minutes, and no dials after the first, since a move keeps the connection that it leaves. The narrow link's load took 1,470 packets a second with it, and 1,500 in an earlier run without.

## Dials

`BUSY=0.75 bench/packets bench/lost-zone.yaml`: 10,000 TLS devices, and two of six gateways crash for 40 s. Without standbys, an earlier run had 53% of goodput after 50 s, and 570 dials a second.

| | Goodput 8 to 40 s after; the next 30 s | Dials a second, mean (calm: 7) |
|---|--:|--:|
| Standbys | 78%; 54% | 280, and rising |
| A device that has just lost a gateway waits 78 s of silence before it dials | 84%; 71% | 34 |

The crash itself is 16,000 packets in a second, on a link of 2,000, and TCP repeats them in bursts. So many devices hear neither the close nor the verdict. Others sit in TCP's backoff, and after 14 s took that for silence and dialed. The second run shared its cores with tests. In both, three promises broke. Gateways still do not ration handshakes by the link's losses.

## Balancers

`bench/sick-gateway`, one run: the percentage of reads that failed or took over 15 ms, in the first three seconds of a fault of one gateway in three.

| | Slow (5x) | Frozen | Dead |
|---|---|---|---|
| nginx | 13.5, 1, 0 | 28.5, 0, 0 | 30.5, 9, 0.5 |
| HAProxy | 13.5, 0, 0.5 | 34, 6, 0 | 27, 7.5, 0 |

nginx cannot leave out a server by a variable, so it cannot use another gateway's word. Instead a mirrored probe follows some requests, and its failures count as the gateway's. Both balancers therefore hear the fleet's verdict from the gateway itself, and judge silence by their own timeout. When all fail, they use all.

## Behind the gateways

`PeerScore` forgets 3% of failures between one and the next. A longer memory would blame the preferred peer for every hiccup of the store, and send its calls to cold neighbours. `Probation` counts only what is the peer's own, and tests its guess on a neighbour. It has been run in simulation and on real links in one process, and not against a slow machine.

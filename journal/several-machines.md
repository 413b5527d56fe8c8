# Several machines

**Problem.** One machine could not carry the 250 processes of `tallowpay` at the peak ([full-size.md](full-size.md)), and no fault had
yet been inflicted on a real machine. The figures that stand are in [performance-cluster.md](../docs/performance-cluster.md), which
also describes the machines. This is how they came about.

## Few processes or many

The guess was that more machines would cure the 250 processes, since on one machine they had only lacked CPU. They did not quite.

| Layout | Machines | Offered | Good | p99 in ms | CPU-us a checkout |
|---|---|---|---|---|---|
| 250 processes, 4 ms between turns | 10 | 80,000 | 62,000-75,000 | 205-303 | 447 |
| The same, with the load on machines of its own | 12 | 80,000 | 78,300 | 172 | 457 |
| 70 processes, 1 ms between turns | 10 | 80,000 | 80,000 | 46 | 278 |
| 35 processes, 1 ms between turns | 5 | 140,000 | 99.98% | 91 | 172 over the whole climb |

In the first of these a gateway has 40 connections from the generators and ten lanes to pricing, each with a request every 5 to 20 ms, so
hardly anything is batched before the ledger. The machine that was examined received 87,000 and sent 104,000 packets a second for its 8,000 checkouts,
and the tunnel took 1.2 to 1.3 of its cores. The machines were 60 to 90% busy. Lanes tie a shard to a run of nodes, and the idlest pricing node, ledger and
store leader each handled about half of the mean, which suggests that one shard was shedding much more than the rest; it was not traced.
Moving the load to two machines of its own cut the connections from 1,800 to 330 and took the generators off the nodes' cores. All five
promises then held, but a checkout cost the nodes no less, and even the median stayed at the 50 ms that is the goal for p99.

So on these machines the sound choice is about one process a core. Whether the 250 reach the goal on a real network is open.

## Late starts on a slow link

Two overloaded runs broke `no_expired_work`, by 45 and 107 starts. Every case that their reports show is a retry that was booked within
200 ms of the end of its caller's patience, so its deadline was about as short as its time on the link:

```
 -58.0607   khnbyawab.1 gateway=22 after 2.3 ms: 503 refused overloaded hint_ms=29889 booked
 -28.0948   khnbyawab.2 gateway=22 after 102.0 ms: 429 refused retry_budget hint_ms=24147
gateway-22 started a handler at -28.0522 s, 59.1 ms after the deadline and 0.0 ms after it last checked
```

A gateway cannot see that time, and the checker allows for it only under a declared network fault. On loopback it never showed. A slot
so near the end is of little use to the caller either, so the cure is to book none there. That came with "Write the README and the performance page; book no slot in a caller's last 400 ms", after all of these runs.

## The restart after a real power loss

Simulated power loss leaves the page cache warm. After a real one, the replicas had a leader 4 s after `up` and took writes some 6 s later.
A restart replays up to 10 s of log, and each command fetches an owner's head, one disk read after another.

| Option | `up` until writes are taken |
|---|---|
| As it was | 8.7 s after the loss of two machines; goodput back 10 s after the loss of three |
| Read the newest GiB of state files in the background at start (kept) | 3.6 s; 3.7 and 3.1 s |
| Flush more often | Not built: it pays in compaction all day for a rare event |

The two runs differ in other commits and in the number of gateway machines too. The state was a few hundred MiB; with far more, heads that are not in the newest GiB are still read singly.

## Two faults in the tools

- **`up` could wait for ever.** On one of five machines, two gateways never became ready, while curl got answers from them. The readiness
  probe asked the same ten questions each time. Once refused they counted as retries, of which an idle gateway admits four a second, so ten
  in a row never passed. Each probe now asks about a new key.
- **The start time had to be guessed.** The same preload took 30 s on ten machines and 150 s on five. The first machine now posts the start
  as a price in the cluster under test, and the others read it, so there is still no other channel.

## Every run

| Run | Machines | Outcome |
|---|---|---|
| `real-faults.yaml` | 5 | Five promises held. Failed `warm_checkouts` (98.5%), as 2% of its shoppers are nearly broke and are declined. The last partition came 41 s late, under load but outside its declared time. |
| `peak`, 250 processes, TLS | 5 | Stopped: `up` hung. |
| The same, repaired | 5 | Stopped: the preload alone, at about 7,000 writes a second, kept the machines 85% busy. |
| `soak.yaml` | 1 | Pass. |
| `staircase` | 1, 1, 1, 3, 5, 10 | Void: the generator lagged on the top steps. Up to 5 machines the gateways' amplification then reached 1.31-1.46, as late requests bunched or for a cause not found; with 10, `no_expired_work` broke. Nothing was lost or doubled. |
| `peak`, 35 processes | 5 | Stopped before any load, to free the machines. |
| `peak-retail`, 42 processes | 6 | Pass. |
| `peak`, 250 processes | 10 | Fail: overloaded, and `no_expired_work` broken. |
| `staircase` on 12 million keys | 1 | One step missed, with a p99 of 79 ms. |
| `peak-faults.yaml`, 42 processes | 6 | Fail: p99 108 ms, and a dip after the first stall. The default 0.5 ms between turns was meant to cut latency, and cost 246 CPU-us a checkout. |
| Three power losses | 4 | Pass. |
| `peak`, 250 processes | 12 | Fail, as above. |
| `peak`, 70 processes | 10 | Pass. |

The code moved meanwhile: the staircases on 3 and 5 machines, and the first two on one, predate "Do not count the pause between turns as queueing".

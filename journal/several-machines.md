# Several machines

**Problem.** One machine could not carry the 250 processes of `tallowpay` at the peak ([full-size.md](full-size.md)), and no fault had
yet been inflicted on a real machine. The figures of 0.3.0 are in [results-0.3.0.md](results-0.3.0.md#performance-on-several-machines), which
also describes the machines. This is the work up to 0.2.0, and [scaling.md](scaling.md) what followed.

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

So on these machines the sound choice seemed to be about one process a core. Once a node's fixed costs had been cut ([full-size.md](full-size.md)), the 250 carried
the peak on ten machines at 263 CPU-us, half idle, and passed with a p99 of 49.3 ms. With no margin, the pass did not repeat: the released build had 73, 57 and 60 ms before
its faults, on partly other machines, one of which lost 8% of its CPU to neighbours. Whether the build or the machines made the difference was not separated.

## Where the latency goes

A checkout crosses the network and back five times: to the gateway, pricing, the ledger, the leader and a follower. At 2 to 3 ms each that is 10 to 15 ms. Waiting for a round of replication
adds up to 8, and each hop adds up to its tier's pause.

| Guess | Test | Result |
|---|---|---|
| The pauses between turns are most of it | `peak` with 1 ms everywhere, for 4, 3, 3 and 1 | The median fell from 33.6 to 31.5 ms, p99 rose from 49 to 57, and CPU from 263 to 325 us. Wrong. |
| Too many packets: every generator sent to every gateway each millisecond | Each machine's generator got its own stretch of gateways; then gateways paused 3 ms | Six machines found 24,300 before, 71,000 after, and 39,400 with the pause. Another six found 49,200 after. A machine sent only 10,000 to 15,000 packets a second. Not shown. |
| The machines themselves stall | Beside a search, each timed a 5 ms sleep, a 4 KiB sync, and a bare TCP round trip | Sleeps were at most 10 ms late, and syncs had a p99 under 7 ms. Round trips had a p99 of 7 to 47 ms and reached 220. Right, at least in part. |

The generators' stretches were dropped again, since they make the load easier. [scaling.md](scaling.md) goes on from here.

## Searching together

A staircase has to overshoot, and then the generator lags and the run is void. Leaving the top steps out of that rule would have been the small change. Instead every machine runs the
search of one machine, and after each trial they pool their results, so all take the same next step. The channel is still the cluster under test: a machine closes a key, and its figures are that
request's id. A trial is held only if each machine's share is, which is stricter than pooling the latencies. No search has been void since.

The first searches showed a fault that one machine had too. Goodput stuck at 43,500 a second for eight trials, with a p99 of 27 ms. The gateways had taken each pause between trials for an outage, and
held traffic near the former rate. A trickle now fills the pauses.

On a network that stalls, the search finds the first 10 s without a stall more than it finds a limit. That is why the docs also give goodput near saturation.

## A hundred million keys

Three copies are 72 GB and a merge can double a node's share, while a machine had 24 GB. When only three machines seemed likely, compression was tried in `bench/state`, with 8 million checkouts and
four variants at a time. The setting is `compression_size_percent`, which packs only the oldest part.

| | CPU-us a checkout | Bytes at the end | A page of a shopper's events, us |
|---|---|---|---|
| None | 19.0 | 343 | 75 |
| Zstandard 1, every merge | 22.7 | 200 | 205 |
| Zstandard 1, the oldest 90% | 23.0 | 205 | 220 |
| LZ4, the oldest 90% | 23.9 | 377, in mid-merge; 252 before | 136 |
| None, second batch | 17.1 | 269 | 71 |
| Zstandard 1, the oldest 50% | 19.9 | 228 | 173 |
| Zstandard 1, the oldest 20% | 19.8 | 230 | 239 |
| Zstandard -1, the oldest 50% | 19.6 | 247 | 62 |

It saves 15 to 40% for 3 to 4 us on each of three replicas, and does not lower the peak during a merge of everything. Switching it on only above 1 GiB was built and dropped: RocksDB's Java binding
cannot set the compression of an open database. Six machines then held the data as it is. At 5 TB a day the trade deserves another look.

Memory had seemed to grow without end at 12 million keys. That was a 2 GiB heap whose caches had not yet filled; with 1 GiB it is level from 8 million a shard.

The full store answered as much as the nearly empty one, yet its search ended at 17,400 for 49,200. I first put that down to the network. Alternating runs at one rate on the kept data said otherwise: the
medians are close, but only the full store has spikes, in 16 of 44 windows. Two suspects remain. The machines cached 10 GiB of their 14, and a head that is not cached is read from disk on the thread that applies the log.
And a merge of everything, which comes each time the data has grown by about 1.7 times, takes two cores; on one machine at 30,000 a second, merges raised p99 from 25 ms to 35-52. Fetching heads before their entry is committed
seemed the next thing to try; [full-store.md](full-store.md) has what was done instead.

## A hot merchant

Separate capacity searches differ by more than the 10% in question, so one cluster takes turns. With turns of 15 s, a merge filled whole turns: CPU was 115, 160 and 118 us in the even ones and 134, 133 and 127 in the
hot ones. Turns of 5 s, in pairs, bring the standard error to between 1 and 6%.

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

Of 0.1.0 and before:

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

On the way to 0.2.0, in order. Every history that was checked had nothing lost, doubled or wrong.

| Run | Machines | Outcome |
|---|---|---|
| `soak.yaml`, two shards | 1 | Pass. |
| `capacity`, three shards; `hot-and-even.yaml` with 15 s turns | 1 | 43,900; pass, but too noisy. |
| `capacity` | 3 | 78,000; and 74,700 with one gateway a machine and 2 ms pauses. Both before the trickle. |
| `capacity`, on each of those three alone | 1 | 26,500, 46,000 and 28,800, before the trickle; the first was capped for a time by the gateways' hold. |
| `hot-and-even.yaml` | 1, 1, 1 | Pass. |
| `peak`, 250 processes, at "Keep a trickle of load between capacity trials" | 12 | Pass. |
| The same with 1 ms pauses | 12 | Fail: p99 57 ms. |
| `capacity` | 12, 1, 1 | 77,600; 35,700; 34,600. |
| `capacity` | 6 | Stopped at its start, for a newer build. |
| `capacity` | 6, 6, 6, 6 | 24,300; 49,200; 71,000; 39,400 with 3 ms pauses at the gateways. |
| `capacity --mix full-store.yaml` | 6 | 17,400. Filling took 11 minutes. |
| `hot-and-even.yaml` | 6 | Stopped in the final read, which pages through the hot merchant's millions of events one page at a time. On the three machines whose figures were read, hot and even turns differed by under 6% in goodput and 11% in CPU, with the hot ones mostly cheaper. |
| 40,000 a second against plain `up`, full and empty in turn | 6 | One run on the full store failed to start, as the generator reused a key of the filling. Five ran, unchecked. |
| `peak`, `peak-10s` on 0.2.0 | 12 | Fail: p99 73 and 60 ms. |
| `peak-zone-loss` on 0.2.0 | 12 | Fail: p99 57 ms, slow refusals, and amplification of 1.215 when the zone came back. Nearly all of the excess was booked retries; why was not traced. |
| `peak-retail` on 0.2.0 | 12 | Fail: p99 52.5 ms. |

# Several machines

**Problem.** One machine could not carry the 250 processes of `tallowpay` at the peak ([full-size.md](full-size.md)), and no fault had
yet been inflicted on a real machine. The figures that stand are in [performance-cluster.md](../docs/performance-cluster.md), which
also describes the machines. This is how they came about.

## Few processes or many

The guess was that more machines would cure the 250 processes, since on one machine they had only lacked CPU. They did not.

| Layout | Machines | Offered | Good | p99 in ms | CPU-us a checkout |
|---|---|---|---|---|---|
| 250 processes, 4 ms between turns | 10 | 80,000 | 62,000-75,000 | 205-303 | 447 |
| 35 processes, 1 ms between turns | 5 | 140,000 | 99.98% | 91 | 172 over the whole climb |

With 250 processes a gateway has 40 connections from the generators and ten lanes to pricing, each with a request every 5 to 20 ms, so
hardly anything is batched before the ledger. The machine that was examined received 87,000 and sent 104,000 packets a second for its 8,000 checkouts,
and the tunnel took 1.2 to 1.3 of its cores. The machines were 60 to 90% busy. Lanes tie a shard to a run of nodes, and the idlest pricing node, ledger and
store leader each handled about half of the mean, which suggests that one shard was shedding much more than the rest; it was not traced.
The run also broke `no_expired_work`: 45 starts were late, and the first that the report shows is a gateway's, by 59 ms. A gateway cannot
see time spent in a tunnel's queue, and the checker allows for such time only under a declared network fault. That is the likely cause, but was not shown.

So on these machines the sound choice is about one process a core. Whether the 250 reach the goal on a real network is open.

## Two faults in the tools

- **`up` could wait for ever.** On one of five machines, two gateways never became ready, while curl got answers from them. The readiness
  probe asked the same ten questions each time. Once refused they counted as retries, of which an idle gateway admits four a second, so ten
  in a row never passed. Each probe now asks about a new key.
- **The start time had to be guessed.** The same preload took 30 s on ten machines and 150 s on five. The first machine now posts the start
  as a price in the cluster under test, and the others read it, so there is still no other channel.

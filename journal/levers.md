# Naming a caller, limiting it, and draining a host

## The problem

One merchant created 51,816 products in 35 s and raised the others' median from 6 to 35 ms. No log, metric or command named it, and nothing could limit it.
A host that was stopped for maintenance brought three pages and six tickets. The remedies may cost a request only a few nanoseconds.

Figures are single runs on two shared cores, with three loopback hosts and 30 checkouts a second without retries. Options without figures were only reasoned about.

## `top`

A metric for each caller has no bound, and a sketch costs a hash and a few cache lines for every request. So each loop samples: every request while they are few, and one in 32 at the least, into a ring that is summed only when asked.
A sample is taken on arrival. At the answer it would miss the requests that wait in a stall. A flood of 200 requests a second came first 4 s after it began, the command's own 2 s included.

## `limits`

| Option | Verdict |
|---|---|
| Each gateway allows its equal part | A caller with one connection gets a fraction of its limit. |
| Parts in proportion to recent demand | A caller under its limit is refused when it moves. |
| A counter in the store | A call for each request. |
| Each gateway keeps the whole bucket, and also takes from it what the others report | Chosen. In `QuotasTest` a flood of 25 times the limit gets it within 15% on 1 to 40 gateways, and a caller at 80% is never refused. |

With a limit of 20, a flood over three gateways got 18 to 22 a second from 4 s after `apply` was typed. The others' median was 12 ms in the flood, and 7 ms with the limit.
In a bare loop, sampling and the check take 3 to 5 ns a request, and 10 to 13 ns once some caller has a limit.

The excess is refused before admission, so it books no slots and earns no spare. `apply` refuses limits while a gateway of 0.5.1 answers. That was first the only guard, but one that was down then, or came back, would have crashed on a new topic of the broadcast. So the counts go as reports in a format that it passes over.

## `drain`

The mark is a field of the host in the control group's state, and its leader decides whether the cluster can do without the host. A key in the topology would have made each drain an `apply`, which also evens out the replicas.

- At first it only changed the groups' preferred leaders. That took 32 s, since a leader waits that long before it hands over for balance, and it never does while a voter is silent. A drained replica now also counts as hampered, and the command took 4 to 4.5 s.
- A group votes out a replica that is down, so `ReplicaVotedOut` needed the same excuse as the other alerts.
- Three hosts were drained, stopped and started in turn. 19 of 7,910 checkouts were refused at their one attempt. 18 of those met a ceiling, which began when the callers, who gave no dates, had left the first gateway. A second run, beside other work on the machine, failed 16 of 2,430 with 503 or 504; the starting nodes shared its two cores, but the cause was not traced. It has not been run near capacity, or with callers who retry.

## The log of stalls

Nodes look at their gates once a second. The first run gave "another server has one" as every gateway's reason for a ceiling: requests count as missing only at the instant of a tick, and it asked between ticks.

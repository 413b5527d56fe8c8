# Real power cuts, lost machines and distant sites

## The question

Do real power cuts (one machine, a majority, all), destroyed machines, and three sites with round trips of 20, 20 and 70 ms, one of which is then lost for good, lose nothing that was acknowledged?
And does the cluster repair itself with no command?

One machine cannot say. Its `power_loss` is our own shim, which sees only store nodes: not the control group's log, the views, the watermarks or the pid files. Its hosts share a kernel, a page cache and a clock,
and its delays begin after the links have opened. The control group, format 4 and repair have never run on separate machines.

The fewest machines that can say are seven: two in each site, since a repair stays in its zone, and one that sends the load and keeps the record.

## The answer

**Nothing that was acknowledged was lost, and destroyed machines were repaired with no command.** A destroyed site is not repaired, by design. No run passed: the table says what each missed.

All are of ad07b5b1, on `bench/cluster/six-hosts.yaml` with TLS, once each. The machines are virtual, with 4 cores of an AMD EPYC. The six ran plain `up`, so the drills could not judge `amplification` or `no_expired_work`.
A power cut kills every process without closing its connections, and drops what was not synced. It tears no 4 KiB block, and any sync saves all creates and renames, so it cannot find a missing sync of a directory.

| Run | Requests a second | Checked | Wrong | What was missed |
|---|--:|---|--:|---|
| `power-cuts.yaml`: one machine, four, and three times all six | 6,000 | 1,236,135 writes | 0 | Fail: one close of 16,810 took 15.55 s. |
| The outside audit: a site, all, all with slow disks and a partition, and twice more while they started | 1,200 | 310,472 requests | 0 | Fail: 24 closes of 4,885 took over 15 s, at most 41.6, and 16 of 150 tickets were turned away. Its generator was out of CPU, so recovery is void; goodput stayed near 75%. |
| A control: syncs do nothing for 2.5 s before all lose power | 6,000 | 368,617 writes | **11,666** | It must fail, and did. So the cuts drop data, and the checker sees it. |
| `lost-site.yaml` | 6,000 | 804,482 writes | 0 | Fail: goodput did not return, the p99 was 351 ms after the loss, and 8 closes of 179,791 took over 15 s. |
| `lost-machines.yaml`: one machine of each site, a minute apart | 6,000 | 956,181 writes | 0 | Void, and goodput did not return. |

Two small rehearsals on loopback came first. The drill's had nothing wrong in 8,564 writes, and the audit's was stopped in its final read.

### Power cuts

One machine's cut left goodput at its level by the time the power was back. After the majority's it was back 11.0 s after `up`, and after all machines' 13.8, 10.2 and 11.2 s.
Of that, 7 to 8 s pass before the JVMs listen. So a cut of 5 s is an outage of 15 to 19 s, and 60,000 to 72,000 checkouts outlasted their patience each time.

**Found:** after a cut, every watermark file read as damaged, since none had ever been synced. The shim does not see those files. They are now synced in the background (589edabf), which has not met a real cut.

### Destroyed machines

With `repair_after: 20s`, the second and third machines' repairs began 23 s after their loss. Their replicas and control members had new seats after 29 to 38 s. The first repair's log went with its machine.
In the end two groups had none of their first replicas, and all four had three voters.

But first attempts were good only in the share of the gateways that were left: half, after the third loss. A destroyed machine resets no connection, and these devices choose a gateway for each call and know no balancer.
That is [the silent gateway](three-sites.md#what-does-not-hold), and it cost 251,326 checkouts in 180 s. It is the worst thing that these runs showed.

### Three sites

With all three, checkouts had a p99 of 161 ms, and every one was good at its first attempt. The refusals that the simulated delays had brought did not show.
After the loss the p99 was 351 ms against a goal of 250. A tenth of these checkouts are of limited stock and wait on two shards; they were not measured apart.

Each group voted its dead replica out and served on two. `status` said that no repair was possible without giving a site the majority.
Two new machines then ran `up` on the folder from `init`. That took 13 and 22 s, and every group had three voters again. The final read ended only after that.

## Two changes that came too late for the release

| Patch | What it does | Tested by | Used in |
|---|---|---|---|
| `dead-gateways.patch`, [since applied](at-scale-0.5.2.md) | The drill's own requests pass over a dead gateway for 30 s. Without it each try there narrows their window to four, and the final read of `lost-site.yaml` had not ended after ten minutes. | The generator's unit tests | `lost-machines.yaml`, whose final read and check then took two minutes, and [the runs at scale](at-scale-0.5.0.md) |
| `zones.patch`, [since applied](bugs/lone-host-never-repaired.md) | Four or five store hosts without declared zones get one each, so that any of them is repaired. From six they share three, as now. | The tests of `control` and `cluster`, `HostsTest`, and `RepairTest` on five hosts | The runs at scale, where it changes nothing |

[An earlier attempt](shrinking-and-balancing.md#repair) let a repair break the rule on zones. This one keeps the rule and changes the inference, which is itself documented behaviour. So a host that is alone in its zone is still not repaired.

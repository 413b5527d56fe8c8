# The cost of the store's groundwork

What did cold reads off the applying thread, state digests, paced and confined merges, and general quorums cost on checkouts?

**At 80,000 a second, a checkout takes about 9% more CPU. Capacity fell by about 4%**, in two runs of each build, and the store's CPU there rose by a tenth.

5835c905 (old) and ab2eac1f (new) took turns, old first, on a virtual machine with 32 AMD EPYC cores that ran nothing else. Its host had other tenants. Every run is here.

```yaml
# groundwork.yaml
warm_up: 25s
market: {merchants: 5_000}
populations:
  shoppers: {devices: 2_000_000, patience: 30s, deadline: 30s}
streams:
  checkouts: {mix: checkout, rate: 80_000}
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 15s, for: 4s}
  - {id: crash, kind: crash, target: {tier: [gateway, pricing, ledger, store]}, at: 40s, for: 4s}
```

```sh
./tallowpay build
./tallowpay drill groundwork.yaml --topology compact --seed 8101 --out out/drill    # then 8102 and 8103
./tallowpay capacity --topology compact --out out/capacity
```

## The drill

All six **failed**, on `recovery` alone: refusals around the crash were slow. The other four promises held, and no run was void.
Latency and CPU are from before the stall. In every run the stall's `recovery_s` was 0.09 and its refusal p99 was 0, and `wait_p99_s` was 30 for both faults.

| Seed | Build | p50, ms | p99 | p99.9 | CPU-µs | Stall: lost | Crash: `recovery_s` | Lost | Refusal p99, ms |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 8101 | old | 7.39 | 19.9 | 46.4 | 141.4 | 615,610 | 5.53 | 511,328 | 1,976 |
| 8101 | new | 3.57 | 104.3 | 211.2 | 169.9 | 414,375 | 3.88 | 351,249 | 1,833 |
| 8102 | old | 3.11 | 300.8 | 412.2 | 159.2 | 421,527 | 3.97 | 344,730 | 1,905 |
| 8102 | new | 3.47 | 15.9 | 54.7 | 168.5 | 445,707 | 4.49 | 367,633 | 2,806 |
| 8103 | old | 3.25 | 37.8 | 127.4 | 154.9 | 406,423 | 3.78 | 339,311 | 1,577 |
| 8103 | new | 3.55 | 27.8 | 99.8 | 169.3 | 418,607 | 4.27 | 346,432 | 1,915 |

In the first old run, drill and search together, the CPUs waited 541 s in all for the host's. In the others they waited 2.5 to 12 s.

## Capacity

A round was limited to 314 s for each build, and the drill took 153 to 179 s of it. **All six `capacity` commands were cut off before they printed a result.**
Four had ended their search, but we kept only the last lines of the trials, and by mistake filtered out the confirming ones. What is left to compare is a trial of 12 s at 362,039 a second:

| Round | Build | Good | p99, ms | CPU-µs | Held | Cut off while |
|--:|---|--:|--:|--:|---|---|
| 1 | old | 99.986% | 95 | 54 | no | searching, by its last line |
| 1 | new | 92.532% | 1,118 | 58 | no | checking the history |
| 2 | old | 100.000% | 48 | 54 | yes | searching, by its last line |
| 2 | new | 96.686% | 292 | 59 | no | checking the history |
| 3 | old | 99.978% | 88 | 55 | no | auditing |
| 3 | new | not kept | | | | checking the history |

## What the figures show

- CPU at 80,000 a second rose from a median of 154.9 to 169.3 µs. Every new run is above every old one; the two quiet pairs differ by 6% and 9%. At this rate the nodes are far from full, so this is not the cost at capacity.
- At 362,039 a second the old build answered nearly everything three times, and the new one missed 3% and 7%, with 7 to 9% more CPU. That points to a lower capacity, by an unknown amount.
- In the two quiet pairs the new build's p50 was 0.3 to 0.4 ms higher, and it recovered from the crash 0.5 s later. Both lie within the old build's range if its first run counts.

## What they do not show

- Any change in p99 or p99.9: runs of one build are up to 15 times apart.
- What the stall alone loses. Its window runs until 49 s, so its lost checkouts and its wait include the crash.
- Which change costs what. The commits also differ outside the store, and each ran its own generator and checker.
- What the changes gain. The store was new and small, and no replica was lost or replaced.

## Capacity alone

A second machine of the same kind then ran only `capacity`, with 1b333f1c as the new build. Each run was limited to 220 s, which cut two off.

| Run | Build | Checkouts a second | p99, ms | CPU-µs | Of that, the store | Waited for the host, s |
|--:|---|--:|--:|--:|--:|--:|
| 1 | old | 306,446 | 44 | 60.6 | 26.8 | 33 |
| 2 | new | cut off | | | | 12 |
| 3 | old | cut off | | | | 5 |
| 4 | new | 293,747 | 42 | 63.4 | 28.8 | 4 |
| 5 | old | 296,369 | 40 | 59.9 | 25.0 | 61 |
| 6 | new | 284,118 | 42 | 64.0 | 29.0 | 4 |

The old build's runs lost more time to the host, so the true gap may be wider. Nearly all of the added 3.5 µs is in the store. Of that, [cold reads](cold-reads.md) were measured at 1.5 µs on the leader; the rest has not been traced.

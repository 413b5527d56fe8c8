# Builds that are broken on purpose

A checker that has never failed proves nothing. Each promise needs a build that breaks it and a real drill that says
so, and none of those builds may be reachable from a production node.

## Where the switches live

Flags in the product, guarded by a system property, would have been the least code, and would have shipped a store that
can be told to skip its key check. Instead each flaw is a wrapper in the `policies` module around a seam that the product
has anyway: the overload policy, the gateway's edge, the log's disk. The key check has no seam, so its wrapper renames a
key that it has seen before on the way into the store, which has the same effect.

## What was caught

`tiny`, 500 checkouts/s with 1% replayed, first run of each. `BrokenBuildsTest` and `BrokenMoneyTest` run the same drills.

| Build | Fault | Promise broken | Measured |
|---|---|---|---|
| `broken-ack-before-sync` | power loss on all stores | `durable_once` | 241 wrong in 12,000 acknowledged writes |
| `broken-no-key-check` | ledger frozen 4 s | `durable_once` | 368 wrong in 17,056 |
| `broken-timeout-refused` | syncs stalled 4 s | `refusal_final` | 4 wrong in 2,224 refused attempts |
| `broken-inner-retry` | ledger frozen 4 s | `amplification` | 10.2x at the ledger, 1.19x at the gateway |
| `broken-relative-deadlines` | ledger frozen 4 s | `no_expired_work` | 108 late starts |
| `broken-slow-breaker` | ledger frozen 4 s | `recovery` | back after 26.4 s (second run; see below) |

## What that taught

- **The fault must fit the flaw.** A frozen ledger drops what has expired when it wakes, so calling its timeouts
  `refused` happens to be true. The lie shows only when an entry is appended in time and commits late, hence the stalled
  sync. Even then it was four writes.
- **The product hides a flaw below it.** The gateway stops sending within about 200 ms of a stall, so an inner tier has
  little to retry. `broken-inner-retry` therefore resends every 20 ms, and not three times.
- **The first slow breaker broke too much.** It guarded all traffic, so the audit's own reads met it open. The drill
  took six minutes, left `durable_once` as `not_run`, and broke `refusal_final` too, because closing a key took 27 s. It
  now guards payments only, and breaks only `recovery`.

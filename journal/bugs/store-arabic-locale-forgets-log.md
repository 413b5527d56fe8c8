# Under a locale with other digits, a replica could not find its log

**Seen.** With `LANG=ar_EG.UTF-8`, 40 checkouts, and all three replicas killed and started, the last 20 paid keys got `history_lost` and the shard took no write.

**Cause.** `"%016d.log".formatted(n)` named the segment in Arabic digits, and recovery listed only ASCII ones. About a hundred other lines formatted numbers in the default locale.

**Fix.**

- Error Prone's `DefaultLocale` is an error in the `lint` profile. Whole numbers are written with `%s`, which keeps the call short; widths and fractions name `Locale.ROOT`. forbidden-apis was not tried: it goes by signature, so it would forbid the harmless calls too.
- That check lets `System.out.printf` and log parameters through. [The launcher's fixed locale](store-german-locale-full-disk.md) covers those.
- `LocalizedSegments` renames the files that 0.4.0 wrote.

**Renaming alone was not enough.** Each start of 0.4.0 saw no log and began at segment 1, writing over the old file without truncating it. So a folder can hold several runs, and the highest number may be the oldest. The migration keeps the run that came furthest, which also brings back entries that a restart forgot. A first version failed its own test: two runs' opening frames have the same length, so the old run's second frame followed the new one's first, whole but out of order, and recovery gave up. Such a frame is now made a bad one, which recovery passes over if the state holds its entries. If the state does not, the replica is rebuilt from its peers.

**Tests.** `LocalizedSegmentsTest`, and `StoreFilesTest` with real nodes.

# A restarted store fills its caches first

## The problem

When every store node was killed at 85% of capacity, goodput took 24.7 s to return ([batching.md](batching.md#restart)). The promise is 15 s, and the aim 5.

A profile of the seconds after a launch settled the cause. Finding accounts one by one was 58% of applying: a read in each run of the index, and one in the journal.
Over 20 s six stores spent 35 CPU-seconds applying, where warm ones need 11, and 24 compiling. The compilers have [an entry of their own](compiling.md).

## Options

| | |
|---|---|
| Save the cache now and then | Quickest to load. But it needs a copy that does not pause, and a replay of the journal to bring it up to date. Not built. |
| Map the cache from a file | It would survive a kill, but hold changes that no flush does. Not built. |
| Load before serving | No way to be stale, but a start would wait for the disk, however slow. Not built. |
| **Load beside the applying thread** | The index is read once, its positions are sorted, and the journal is read in long stretches, newest first. About 1.4 µs an account, and 0.5 to hand it over. |

A loaded value may be out of date when it arrives, and that would be a wrong balance. So while a cache is being filled it sets a bit for each key that is put, and takes no offer for such a key.
That holds even if the cache has since forgotten the newer value. Heads are loaded in the same way, by one scan of the table.

## Measured

Seconds until goodput was back, after every store node was dead for 4 s. 8-core virtual machines, of which the generator has two cores. Their speed varied by a third within minutes.

| Two shards, 1.3 million shoppers, 55,000 checkouts a second | One machine | Three others, three kills each |
|---|--:|---|
| 621b60f9 | 17.2 | |
| c1fdfd6f, with the loader | 7.9 | 6.9, 10.1, 5.5; 10.9, 5.3, 5.7 (void: the generator lagged); 15.1, 13.6, 12.5 |
| And followers in the background as soon as they hear a leader ([patch](../experiments/cold-store/followers-wait.patch)) | | 7.8, 5.2, 5.7; 13.6, 14.5, 6.0; 13.2, 15.7, 14.3 |

The last machine was at or over its capacity before the kills, with a p99 of 84 and 234 ms. The patch showed no gain, and was left out.

On `compact`, with one shard of 2 million shoppers, at 85% of each machine's capacity (93,000, 88,000 and 78,700 a second), b51b776c took **5.6 s, 5.0 s and about 6**. The last is read from the drill's lines of 2 s, and was not checked.

## A full store

Three shards of 33 million keys and 7.3 million accounts each, three replicas on each of three such machines, and 170,000 checkouts a second from a fourth. That is about 70% of the most that they served in full.
Two kills in each run, read from the drill's lines of 2 s; the histories were not checked.

| | First answers after | 90% after |
|---|--:|--:|
| **The applying thread takes all that is loaded** | 12, 6 | 15, 15 |
| It takes four accounts for each command ([patch](../experiments/cold-store/paced-offers.patch)) | 5, 5 | over 26, 17 |

We expected pacing to win, since the shard is silent while it loads. But in a cold JVM with many runs a miss costs tens of microseconds, so a shard that serves early serves a quarter of its load for a long time.
On `compact` at 80,000 a second, which was over that machine's capacity just then, it took 13.5, 10.5 and 12.6 s.

That pointed the other way. An entry of misses took so long that the loader stood still behind its queue. Since b51b776c its values are taken every 64 commands. On one replica with 16 million keys and 3.6 million accounts,
side by side, full speed came at 5.4, 4.0 and 5.2 s, against 7.2, 5.6 and 6.9. The cluster was not run again at full size.

## What is left

- **5 s is missed in two runs of three.** Until the first write, the compilers take a third of the stores' CPU. Loading, replaying, opening the log and starting the JVM take a fifth or less each.
- A full store at 70% load only just keeps the promise. The time grows with the accounts that are cached, by about a second for each million. A saved cache is the design to try.
- Every run had its files in the page cache. After a real power loss the loader reads them from the disk.

## Two other faults

**A large file outlasted the snapshot's timeouts.** The source verified each file before its first chunk, and the fetcher after its last, while the other end gave up after 10 or 15 s.
Both now verify on a thread of their own, and the fetcher keeps asking until its checks end. Capping the size of a run would also have done, but a search would then read more runs as the store grew.

**A merge that fills the disk** was listed as leaving its partial file. It does not, and a test on a full disk now says so.

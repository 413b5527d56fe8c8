# A thousand JVMs on one machine

**Problem.** The `thousand` topology must start in 90 s and fit in 100 GiB on 32 cores, with a `pid_max` of 32,768.
That allows each node 100 MiB, 32 threads and under 3 CPU-seconds of starting. Early measurements of a bare forwarder
(43 MiB and 126 ms with an AOT cache) said that this was easy. Real nodes also load protobuf, HTTP/2, Prometheus and
RocksDB, and begin to talk to each other as soon as they are up.

**Method.** A tenth of `thousand` (16/48/24/12, with its heaps) on 16 cores of a 32-core EPYC virtual machine whose other
half was busy, Temurin 25.0.3. The time is what `up` reports: every shard has answered through every gateway. CPU is the
sum over all nodes at that moment, and memory the sum of their proportional set sizes. Single runs, but for the second
row, whose two runs were within 3%.

| Variant | Taking writes | CPU | Memory | Threads |
|---|---|---|---|---|
| Serial GC, compact headers, small young generation; no cache | 14.1 s | 210 s | 5.97 GiB | 1,560 |
| AOT cache, not relocated | 9.6 s | 139 s | 4.84 GiB | 1,660 |
| AOT cache, relocated (the JVM's default) | 9.3 s | 133 s | 6.29 GiB | 1,660 |
| **Not relocated, and no exemplar sampling: the standard flags** | 8.7 s | 125 s | 4.83 GiB | 1,572 |
| The same, without replaying the training's profiles | 6.9 s | 97 s | 4.93 GiB | 1,472 |
| **The same, with C1 alone: `thousand`** | 5.7 s | 81 s | 4.76 GiB | 1,472 |

In the last row a gateway takes 55 MiB, a pricing node 48, a ledger 44 and a store 54, with 14 threads each and 20 for a
store. These are idle nodes with no data.

**What was learned.**

- *With its defaults, the cache costs memory.* The JVM moves the archive to a random address and so writes to pages that
  could have been shared: 15 MiB a node, which is worse than having no cache. `-XX:ArchiveRelocationMode=0` leaves it in
  place. The price is that class metadata lies at a known address.
- *Starting is mostly compiling.* I expected class loading to dominate. With the cache a pricing node spent 343 ms on its
  main thread and 640 ms in the two compilers. C1 alone cuts the total by a third. On the bare forwarder it made each request
  a third dearer, so only `thousand`, whose nodes see a few hundred requests a second at most, sets it.
- *Profile replay is not free.* It costs 28 of 125 CPU-seconds at start, to buy a quicker warm-up under load. That gain
  was not measured, and the JVM's default stands.
- *A metrics library had a thread.* Listing threads by wake-ups showed Prometheus's exemplar sampler waking 21 times a
  second in each ledger, for three counters that had not opted out. It is now off for the whole process.
- *Linking classes ahead of time is a small trade.* On a six-node cluster, a cache made with `-XX:-AOTClassLinking` took a
  pricing node from 49 to 43.5 MiB of private memory, and from 1.09 to 1.25 CPU-seconds. CPU is the scarcer, so linking stays.
- *Idle is not free.* Twenty seconds after the start, a loop with nothing to do still took 6 ms a second on a pricing node,
  9 on a ledger, 12 on a gateway and 26 on a store: 46 to 160 wake-ups a second, in code too rarely run to be compiled.
  Scaled to 1,000 nodes that is about ten cores, and it is the next thing to cut.

**One cache for all tiers** (since [replaced](compiling.md), with some of the flags). A cache for each tier would need four training runs and share less. Instead one JVM runs a
whole `tiny` cluster (`AllInOne`) while another process sends it each kind of request, over both HTTP versions. That takes
about 6 s, and makes 43 MiB. A cache fits only the jars and the JDK that made it, and can hold machine code, so the release
archive has none: the launcher makes it at first use, and goes on without it if that fails. The first training run failed,
because it was the first thing to send a bodyless request on an open HTTP/2 connection, which the gateway did not answer.

**Native libraries** are unpacked once, by the build. Left to themselves, RocksDB and Netty copy theirs to the temporary
folder in every process, where no page is shared and `kill -9` leaves RocksDB's 17 MB behind. `ReleaseTest` reads a running
node's memory map to check that it uses the shared files.

**Heaps under load.** With the default 512 MiB heap, an eighth of it young, `tiny` at 20,000 checkouts/s ran for 30 s with no
full collection, and the young ones that I looked at paused for 1 to 2 ms. Stateless nodes kept 5 to 11 MiB,
and a store about 160 MiB. A node at 60,000 requests/s was not measured.

**TLS** uses the JDK's own engine, which adds no native library. In the same drill, turning it on for the gateway and every
link raised the CPU of a checkout from 135 to 160 microseconds. That is one run of each, on cores shared with other work, and
with long-lived connections, so it leaves out handshakes. BoringSSL was not tried.

# What became of the leads

A review of 0.4.0 ended with fifteen leads, none of them reproduced, and a list of things that nobody had tried. This page gives each clause's state.
**Fixed** means that the change is in today's code, which was read for this page. Those tests were not run again for it. A verdict "by the code" rests on reading alone.

## The fifteen leads

| | Lead | State |
|---|---|---|
| L1 | The scrub passes a journal that is cut short, or has a bad last length. | [Fixed](core-scrub-misses-short-journal.md). |
| | `Applier.restore` trusts the index that a snapshot claims. | [Fixed](record-K11-three-bad-blocks.md) along with another bug: it reads the index from the snapshot. The lead itself was never reproduced. |
| L2 | `accept-loss`, `books` and `backup` on a copied folder may reach the original's nodes. | [Fixed](ops-copy-backs-up-the-original.md). |
| L3 | A stale host that repeats `init` could outrank the cluster's map. | [Fixed](record-K3-two-maps-one-version.md). The case is in `AgreementTest`, in one process. |
| | `apply` does not notice a node that cannot resolve a new host. | [Fixed](ops-apply-misses-nodes-on-old-map.md). |
| L4 | A `kill -9`, or the leadership's return to its preferred replica, may also spoil a backup. | [Fixed](backup-election-poisons-backup.md), by the code: `restore` drops the opening of any election. Neither trigger has a test of its own. |
| L5 | `Kinship.nothingInCommon` may refuse a replica that 0.3.0 rebuilt from a snapshot, and that was killed just after an election. | It did: [fixed](ops-upgrade-refuses-rebuilt-replica.md) ([test](../../harness/finds/ops-upgrade-refuses-rebuilt-replica/run)). The other two serve, and nothing is lost. |
| | A missing `lineage` after the log was cut is refused as another history. | [Fixed](core-missing-lineage-refused.md). |
| L6 | Nothing compares the replicas' contents. | Still so, and [no bug by itself](replicas-are-not-compared.md). Replicas have since been seen to differ, [once](store-rebuilt-replica-forgets-padded-keys.md) and [again](store-quoted-key-differs-by-replica.md), each time only after a change of leader. Those two causes are fixed. |
| L7 | HAProxy's `REFUSED_STREAM` makes JDK 25 resend unseen. | [Fixed](clients-haproxy-hidden-resend.md). |
| | nginx's resend repeats the whole `Deadline-Ms`. | [Fixed](clients-nginx-restarts-deadline.md). |
| | `ops/nginx.conf` uses `http://`, while gateways off loopback use TLS. | [Fixed](clients-nginx-no-tls.md): the file has the lines for TLS, which the operator must turn on. |
| L8 | The scrub maps a segment that `SpareSegment.fill` may truncate. | Gone since commit 8e87f9d1: the store maps no file of its log. It was never reproduced. |
| | `Flusher.retry` ends the process on a disk without inodes or quota. | [Fixed](core-out-of-inodes-ends-replicas.md). Inodes were run; a quota was not, and takes the same path. |
| L9 | A parcel of 3 MiB may never cross a slow link. | [Fixed](core-big-parcel-never-settles.md). |
| | A small ledger that pulls many full outboxes may run out of heap. | [Fixed](ledger-parcels-have-no-bound.md). |
| | `KeyHashes` never drops expired keys. | Still so: 4 bytes of disk for each, and more searches. It gives [no wrong answer and takes no heap](K16-run-contents.md). |
| L10 | `Growth.see` gives up after 60 s of a large discard. | [Fixed](shape-K37-move-stands-still.md). |
| | `Cut.confront` may throw. | [Fixed](shape-K41-books-fail-during-growth.md) where it was seen, in a growth. Any other failure of a node is tried four times, and then fails the command. |
| | `Departures.advance` may ship for ever under `history_lost`. | [Fixed](ops-growth-never-ends-under-lost-history.md) for `apply`, which stops and says why. The store still sends empty shipments until the loss is dealt with. |
| | `TableExport.changed` passes 200,000 keys. | **Not tried.** By the code the copy is dropped and begins again, so the set is bounded and no key is lost. A move under that many edits might never end. |
| L11 | Generations made with `cp -al` share a lock. | [Fixed](ops-generations-share-a-lock.md). |
| | A backup keeps only the path of `gateway_certificate`. | [Fixed](ops-backup-lacks-gateway-certificate.md). |
| | `apply` writes its plan before it checks that file. | [Fixed](ops-refused-apply-changes-the-cluster.md). |
| | `Groups.source` may choose a leader, whose checkouts then wait. | Still so, on purpose: if it has the files of the last backup, or no follower is fit. The wait was **not measured**. |
| L12 | `store-N` has mode 755 after the first `up`. | [Fixed](ops-fresh-folder-slips.md). |
| | A second `init` with another store count is refused before there is data. | [Fixed](ops-fresh-folder-slips.md) for one host. With several it is refused on purpose. |
| L13 | Replays of settled keys get 429 `retry_budget` after a fault. | **Not tried.** By the code a gateway cannot tell a replay from a retry, and paces both. [K29](../../harness/finds/load-K29-refused-long-after-fault/run), which is open, is the nearest test. |
| | The store got 1.21x, 8 s after every node was killed. | **Not tried.** It was seen once. [K19](../../harness/finds/load-K19-simulated-amplification/run), which is open, has breaks of that size in simulation only. |
| L14 | An `UnansweredException` in serialisation, or in `AsyncContext.start`, gives a bare 500. | [Fixed](clients-servlet-refusal-becomes-500.md). |
| | A refusal keeps the handler's `Cache-Control`. | [Fixed](clients-refusal-cached.md). |
| | A busy common pool delays `TimedBody`. | [Fixed](clients-busy-common-pool-lifts-deadline.md). |
| | A busy common pool delays `sendAsync`. | [Fixed](clients-busy-common-pool-loses-answers.md) in the Java client. In `GuardedHttpClient` the JDK still hands responses over on that pool, guarded or not, so they can expire. |
| L15 | Fresh keys get 429 when bursty load resumes. | **Open** ([test](../../harness/finds/core-pause-of-callers-refuses-fresh-keys/run)). |
| | In one burst, 410 of 3,000 cheap removals ended `unknown`. | **Not tried** again. [Removals in a churned cart](edge-cart-churn-stalls-shard.md) are fixed, but nothing shows that this had the same cause. |

## What nobody had tried

| Case | State |
|---|---|
| Growth under cuts, or with TLS | [The audit of 0.4.0](../audit-0.4.0.md) had one such run after all: three machines with TLS, from 2 groups to 5, through a partition. On today's code it [held](#runs). |
| Power loss during a backup, restore or upgrade | [Held](#runs), on ext4. |
| Keys that 0.3.0 stored with spaces | They could pay twice: [fixed](ops-padded-key-pays-twice.md). One case is [**open**](store-quoted-key-answers-for-bare-key.md), in `OldCommandsTest`. |
| The refusal of a later format | `RecoveryTest` shows that a state of format 4 is not opened. **Not tried** on a whole node. |
| Clocks that go back | Wall clocks were stepped back under [0.3.0](../results-0.3.0.md), with no harm. Clocks that stand still gave wrong answers: [fixed](paused-vm-charges-old-price.md), but **open** for quotes ([test](../../harness/finds/record-paused-host-quotes-old-price/run)). |
| IPv6 hosts | One could not link with an IPv4 host: [fixed](ops-ipv6-host-cannot-link.md). Only `::1` was used. |
| `sudo apply` under the systemd unit | It stopped every later start: [fixed](ops-root-apply-stops-every-start.md). That was run as root beside another user, and **not** under systemd. |
| Jetty | Some answers had no hint: [fixed](clients-jetty-hints-missing.md). So was [`printf`](clients-servlet-async-context-differs.md). |
| The store's use of RocksDB, against its source | Checked for [a failed ingestion](store-failed-sync-discards-replica.md), which lost data and is fixed. The journal records no check of the rest. |

## Later leads

| Lead | State |
|---|---|
| Data of format 2 that holds refunds is refunded further. | [Held](#runs). |
| Hosts are restored with different `--token-keys`. | They can all serve, with two keys: [**open**](ops-restored-hosts-take-two-keys.md) (test). |
| A second `accept-loss` puts the term ahead of the clock. | It did, and a caller who missed a third stopped the group again: [fixed](core-third-loss-revives-accepted-loss.md). |

## Runs

Each was made once, on real processes of commit 39c6cc06, on a busy machine. The first was repeated after commit 45a64df1 had changed refunds, and held again. Their scripts were not kept, so no test repeats them.

| What was run | Result |
|---|---|
| Commit a019218 took 100 orders in two groups, refunded some in part, in full or by too much, and was killed. Today's code replayed those refunds, and made more, three at once for what was left. | All 485 refunds and 520 replays had the right status. Every balance was right, and the books balanced. |
| The same with 300 orders through 0.3.0, a019218 and 0.4.0 in turn, each stopped in good order, and then a growth to three groups. | The same, for 1,680 refunds and 2,460 replays. |
| The backup's disk lost power during or just after `backup`, 16 times. | Each time the folder restored to the old backup or the new, and to the new one if the command had exited 0. |
| The folder's disk lost power during or just after `restore`, 20 times. | In 18, `up` refused the folder, and a second `restore` mended it. All 20 ended with every key. |
| The folder's disk lost power during or just after the first `up` on data of 0.4.0, 11 times. | The next `up` served every key. |
| Three hosts with TLS grew from one group to three under light load, while one host at a time was cut off for 2 to 4 s, 24 times. | `apply` ended with 0. All 2,535 acknowledged checkouts were there, every balance was right, and the books balanced. |

A power cut was a shutdown of an ext4 loop disk, mounted with `noauto_da_alloc`, after so many files had come or gone. Those clusters had one group, one host and under 100 keys.

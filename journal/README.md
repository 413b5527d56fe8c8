# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed. An entry describes the code of its day, with
the class names and paths of that day. The [manual](../README.md#docs) describes the present. [Bugs](bugs/README.md) have an index of their own.

[Single runs up to 0.5.1](figures-to-0.5.1.md) have figures that belong to no one entry.

## Stalls and retries

- [One queue and one pacer](one-queue-one-pacer.md): who waits at the gateway, and what lets them through.
- [Overdue calls](overdue-calls.md): only those held up before their last tier take from the spare.
- [Polls](polls.md): reads that look like their own retries.
- [A sender that rests](resting-sender.md): its pauses were taken for cuts; and slots in a hold.
- [Slots at any gateway](slots-at-any-gateway.md): a booking needs neither its gateway nor a ticket.
- [Who must hear of a refusal](refusal-news.md): a cost that no longer grows with the fleet.
- [Heavy callers](heavy-callers.md): a crowd gives way first, in any flow and at the gateway itself.
- [Waiting and the collector](waiting-and-the-collector.md): why gateways use G1.
- [Retry appointments](retry-appointments.md): booked retries against backoff and budgets. *Partly superseded by the first two entries.*
- [The return account](return-account.md): what a book is filled for, and asking for room.
- [Slack](slack.md): what uses up the room under 1.2. *Partly superseded by [the pacer](one-queue-one-pacer.md).*
- [False marks](false-marks.md): strangers who claim to be retrying.
- [Unmarked retries](unmarked-retries.md): recognising them by key, and holding the rate after a gap.
- [Late first attempts](late-first-attempts.md): bunches from the callers' link.
- [Honest holds](honest-holds.md): when a hold refused honest traffic.
- [Bunched calls](bunched-calls.md): inner tiers queue them.
- [Late refusals](late-refusals.md): refuse early, or not at all.
- [An overdraft in place of the line of retries](overdraft-for-booked-retries.md): a retry that holds a slot does not queue.
- [Tickets under the ceiling](tickets-under-the-ceiling.md): who gives way when more was booked than a silence leaves.
- [The 38 overload issues](overload-issues.md): what became of each, and the core's size.
- [Requests say when they began](dated-requests.md)
- [Healthy days](healthy-days.md): seeded traffic with no fault, and what it found.
- [Feeds beside a sale](feeds-beside-a-sale.md): how reads that stop put a ceiling on payments.
- [Regressions in admission](regressions-in-admission.md): five kinds of workload, on 9305d1e7 and since.
- [A roll call told a dip from a cut](roll-call.md)

## Overload

- [The concurrency limit](concurrency-limit.md): reported queueing in place of a latency baseline.
- [A deep queue](deep-queue.md): queue first, shed later.
- [One admission controller](admission-core.md): measured beside the edge that it replaced.
- [Swamping](swamping.md): three times capacity for ten minutes.
- [The short queue's trap](short-queue-trap.md): a rising load was taken for swamping.
- [Goodput past the limit](goodput-past-the-limit.md): cheap refusals, fewer calls in flight, and a new cluster's first minute.

## The gateway

- [Request age](request-age.md): when a deadline starts.
- [Same meaning](same-meaning.md): one request over two protocols.
- [The HTTP edge](http-edge.md): what it costs. *Its choice of codec is superseded by the next entry.*
- [Our own HTTP/2](own-http2.md): framing it ourselves.
- [A gateway's cost](gateway-cost.md): the CPU of one request.
- [The tiers' cost](tiers-cost.md): turns, collections, the compiler's flags, and each tier's floor.
- [Why a gateway costs three times its benchmark](hyper-threads.md): busy cores, wake-ups, stages, shapes, and an ordinary mix's tail.
- [Less work in the gateway, pricing and the ledger](front-tiers.md): what each edit gained, and why fetching a reply's objects ahead lost.
- [Every endpoint](endpoints.md): small and large inputs, against earlier builds.
- [A gateway's threads](gateway-threads.md): how it takes more cores.
- [A connection for each device](a-connection-each.md): what one costs, and how our client's handshakes fed an outage.
- [Devices keep their connections](devices-keep-their-connections.md): a client that sends once, and paced handshakes.
- [Devices date their calls](devices-date-their-calls.md): how our client learns a gateway's clock.
- [The drills' devices choose gateways](devices-choose-gateways.md): the client's own code for 2 million of them, and callers who reconnect.
- [Sign-in](sign-in.md): providers' tokens, the account of a `sub`, floods of bad tokens, and CORS.
- [Revocation](revocation.md): where it is stored, how gateways hear of it, and why its answer waits for the next second.
- [Offers](offers.md): which key signs them, why their id is their key, and what they cost.
- [The TLS engine](tls-engine.md): BoringSSL in place of the JDK's.
- [A full gateway](full-gateway.md): whose requests it reads, and why some started late.
- [A saturated gateway](saturated-gateway.md): it stopped reading. *Superseded by the next entry.*
- [A woken gateway](woken-gateway.md): what it does with a backlog.
- [A starved gateway](starved-gateway.md): a flood on half a core.
- [Warrants: the store decides whose token still holds](warrants.md)

## The library and the client

- [Leaving a sick machine](sick-machines.md): one verdict, and a standby connection to hear it on.
- [Adapters](library-adapters.md): the design in other people's services.
- [Inferred shares](inferred-shares.md): sharing a queue that nobody reports.
- [The onset of an overload](overload-onset.md): cutting an inferred queue in its first 100 ms, and why that was not kept.
- [Slower or saturated](slower-or-saturated.md): telling the two apart.
- [A silent gateway](silent-gateway.md): the survey, and the spread of returns. *Partly superseded by [the return account](return-account.md).*
- [Closed connections](closed-connections.md): they are no silence.
- [The JavaScript client](javascript-client.md): what `fetch` allows, money, and reloads.
- [Who finishes a card payment](marketplace-cards.md)

## Pricing, the ledger and links

- [A shop's calls in the tiers](shop-calls.md): orders, stock, holds and waiting for events.
- [Lanes and turns](lanes-and-turns.md): one loop a node, and subsets of peers. *Its fixed pause is superseded by [batching](batching.md).*
- [Flat calls](flat-calls.md): requests read in place, and what a lambda, a clock reading and huge pages cost.
- [Shifts](shifts.md): who in a subset does the work.
- [One beat for a crowded machine](one-beat.md): a timetable for all tiers, and the ones that lost.
- [The catalog copy](catalog-copy.md): how a pricing node gets its prices.
- [The settlement relay](settlement-relay.md): who carries the outbox.
- [Lost history](lost-history.md): shards that disagree about what they have settled.
- [Barring old terms](barring-old-terms.md): why no checkout escapes a new stock, hold or removal.
- [Holds without the archive](holds-without-the-archive.md): captures during an outage, and the reprieve.
- [Commission](commission.md): where fees wait, how they are rounded, and what an offer costs the store.
- [Card orders](card-orders.md): one key that two shards must agree on.
- [Recounting stock](recounting-stock.md): limited products after an accepted loss.
- [A crowd on one limited product](one-limited-product.md): 30,000 checkouts a second.
- [What an idle node costs](idle-nodes.md): wake-ups and messages, by tier.

## Replication

- [Our own Raft](own-raft.md): why not SOFAJRaft.
- [The rejoin rule](rejoin-rule.md): a replica asks both peers.
- [Membership](membership.md): voting out, moving and replacing a replica, when no disk is trusted.
- [General quorums](quorums.md): groups of one, three and five, and why three reports of four are not enough.
- [Snapshots that resume](resumed-snapshots.md): rounds that compare digests, and stay with one source.
- [The format in force](format-gate.md): a stamp on every entry, and what a replica does with what it does not know.
- [State digests](state-digests.md): comparing replicas, and who is rebuilt.
- [The cluster's map](cluster-map.md): changing nodes and hosts under load, with no agent and no master.
- [Data identity](data-identity.md): foreign and damaged folders.
- [Leader failure](leader-failure.md): replacing a leader only when it helps.
- [Round spacing](round-spacing.md): batching by load. *Partly superseded by [batching](batching.md).*
- [Batching](batching.md): following how short CPU is, and cheaper syncs.
- [Disputes](disputes.md)

## Stored state

- [A payment is one record](payment-journal.md): format 2, its journal and its indexes.
- [Growth](growth.md): moving slots between groups while they serve.
- [Checkout rows](checkout-rows.md): what a checkout writes. *Superseded by [the payment journal](payment-journal.md).*
- [Owner heads](owner-heads.md): one cached record for each owner. *For accounts, superseded by [the payment journal](payment-journal.md).*
- [The write buffer](write-buffer.md): in place of RocksDB's memtable.
- [Key search](key-search.md): finding that a key is new.
- [Key hashes](key-hashes.md): filling the filter at a start.
- [A full store](full-store.md): keeping it as quick as an empty one.
- [The store against its roofline](store-cost.md): its profile, the `retail` mix, and 100 million keys.
- [A restarted store](cold-store.md): it fills its caches first.
- [Cold reads](cold-reads.md): old data is fetched off the applying thread.
- [Bulky answers](bulky-answers.md): bounding answers too.
- [Format 4](format-4.md): sealed segments, holds and stock, and what a checkout costs.
- [Sealed history in files](sealed-history.md): segments, their indexes and filters.
- [Seals and merges in arrays](flat-seals.md): their cost, eight runs at once, and why seals are not paced. *Its merges are superseded by [rolling merges](rolling-merges.md).*
- [Named starts](named-starts.md): how the end of a doubt outlasts an election.
- [Slots from the archive](slots-from-the-archive.md): where `accept-loss` finds what no node has.
- [The archive](archive.md): old history in a folder or in S3.
- [The converter](converter.md): each replica converts at one entry of its log.
- [Continuous backup](continuous-backup.md): logs in the archive, cut by time.
- [Damaged objects of the continuous backup](damaged-backup-objects.md): a slow scrub, twins and new bases.
- [Logged views](logged-views.md): cuts that outlast an election, and what remains of timelines.
- [The store's CPU after format 4](store-cpu.md): what format 4 added, and what was won back.
- [A group with 150 million checkouts](large-store.md): its restart, rebuild and cold reads.
- [Format 5, and waiting for reserved units](format-5.md)
- [The store's changes that need no format](store-quick-wins.md): one that was kept, and two that showed no gain.
- [The store's loop and log](store-loop.md): searches in batches, longer rounds, and a stall twice a second.
- [Accounts in cells](account-cells.md): changed in place, and how rare a flush may be.
- [The flat store](flat-store.md): its design, what became of each part, and what stands in the way.
- [Records in the log](logged-records.md): what format 7 saves each replica, and why credits are packed at their destination. *Its layout is superseded by [the dense log](dense-log.md).*
- [One record for every movement of money](flat-posting.md): a third off applying, and five wrong guesses.
- [A dense log](dense-log.md): checkouts and credits as compressed columns.
- [Packed blocks](packed-blocks.md): half the bytes in sealed history, without a compressor.
- [Rolling merges, and one filter](rolling-merges.md): indexes at the pace of the seals, and the log's retired files.
- [Accounts in pages](account-pages.md): flushes that seldom make rows.
- [Cheaper applying](cheap-applying.md): overlapping misses, huge pages, and a goal that was missed.
- [The feed of all orders](feed.md): a cursor of slots and times, with nothing stored.
- [Bounds in bytes](bounds-in-bytes.md)
- [Offers, revocations and wrong clocks](clocks.md)
- [Storing losses](losses.md)

## Operation

- [Alerts](alerts.md): a page within 45 s that names the tier, and a signal to scale on.
- [Levers](levers.md): naming a caller, limiting it, and draining a host.
- [Headroom](headroom.md): how `status` estimates it, and which way it errs.
- [Process control](process-control.md): a folder, and no supervisor.
- [Cluster folders](cluster-folders.md): copied, edited and mixed ones.
- [Backup](backup.md): one cut across all shards.
- [Key rotation](key-rotation.md): replacing keys without an outage.
- [A control group](control-group.md): one authority on shape and keys, why not etcd, and what its simulation found.
- [Putting the control group into service](control-group-into-service.md): adapters, deletions and the migration.
- [The control group on the links](control-on-the-links.md): its transport, and what heartbeats cost.
- [A simulator for recovery](recovery-simulator.md): doubt and loss as one state machine, run by seed.
- [Marks, and the floor of token keys](marks-and-the-token-floor.md): noticing a rollback without waiting for a dead group.
- [A runbook half as long](short-runbook.md): the counts, in words and in steps.
- [Containers](containers.md): a pod is a host.
- [Renewing certificates](renewing-certificates.md): new files without a stop.
- [Rolling upgrades](rolling-upgrades.md): one process at a time, and then the format.
- [Tracing](tracing.md): spans through all tiers, at no cost when off.
- [Three sites](three-sites.md): calls stay in their zone.
- [Token keys that the link key does not give](wrapped-token-keys.md): a secret of their own.
- [Removing groups, and dividing slots by load](shrinking-and-balancing.md): group numbers are never used again.
- [Catching up from the archive](catching-up-from-the-archive.md)
- [Abandoned writes](abandoned-writes.md)
- [When an issuer's removal has ended](issuer-removals.md)
- [The operator's guards go by commits](guards.md)
- [Telling a later view from a given-up one](kept-views.md)
- [Moves of the archive](moves-of-the-archive.md)
- [The wrong answers that stay open](what-stays-open.md): which no design can cure, and which cures cost too much.

## JVMs and cold starts

- [Rehearsed processes](rehearsed-processes.md): standbys that take a dead node's place.
- [JVM footprint](jvm-footprint.md): a thousand JVMs on one machine.
- [The first fault](first-fault.md): the compiler must have seen one before.
- [Compiling](compiling.md): less, and from a real profile.
- [Recovery of all nodes](recovery-of-all-nodes.md): two scans that kept gateways down, and followers that rest.
- [CPU priority](cpu-priority.md): who runs on a full machine.
- [A cold gateway](cold-gateway.md): rehearsing before the port opens.
- [Cold pricing](cold-pricing.md): the bunch after a tier restarts.

## The harness

- [The load generator](load-generator.md): two million devices on a few connections.
- [The capacity search](capacity-search.md): one hiccup must not halve it.
- [Disk faults](disk-faults.md): a preloaded library.
- [Network faults](network-faults.md): routes in a private namespace.
- [The checker](checker.md): millions of writes in bounded memory.
- [Judging deadlines](judging-deadlines.md): without trusting the node.
- [Excuses](excuses.md): what the checker may allow. *Its rule for overlapping faults is superseded by the next entry.*
- [The promises](promise-list.md): all that the project and its manual promise, as a list to test against.
- [Verdicts](verdicts.md): what a record cannot support.
- [A measure that repeats](a-measure-that-repeats.md): 100%, faults in a row, long faults and the last thousandth.
- [Broken builds](broken-builds.md): showing that the checker can fail.
- [Rivals](rivals.md): making them as good as we could.
- [The outside audit](outside-audit.md): a check that has not read the code.
- [Eased tests and allowances](eased-tests.md)
- [Steady and shorter checks](steady-checks.md): a search for tests that fail by chance, and the time of a full run.

## The code
- [Layers of packages, and one table of operations](layers-and-operations.md): the cycles, and what an endpoint touches.

## Past runs

- [The peak after the redesigns](peak-after-the-redesigns.md): more CPU in the store, and no verdict.
[Today's results](../docs/results.md) supersede the figures in these.

- [The reference system](reference-system.md): what limits it.
- [The baseline](baseline.md): the first build that passed the stall.
- [Full size](full-size.md): 250 processes on one machine.
- [A thousand](thousand.md): 1,000 processes on one machine.
- [A thousand on many](thousand-on-many.md): the same on 24 machines, and why refusals took two seconds.
- [Real faults](real-faults.md): power cuts, destroyed machines and three distant sites.
- [At scale with 0.5.0](at-scale-0.5.0.md): a midnight sale, 1,000 nodes and 2 million connections.
- [At scale with 0.5.2](at-scale-0.5.2.md): the same and three sites, and the first pass.
- [At scale with 0.6.0](at-scale-0.6.0.md): the failed drills again, and at lower rates.
- [A million](million.md): checkouts a second, and how throughput grows with machines.
- [Several machines](several-machines.md): the first runs, and real faults.
- [Scaling](scaling.md): what sets the tail on many machines.
- [The results of 0.3.0](results-0.3.0.md): capacity, the fault matrix, rivals and the audit.
- [The first runs of 0.4.0](results-0.4.0.md): why the matrix got worse. *Superseded by the next entry.*
- [The final runs of 0.4.0](final-runs-0.4.0.md): the matrix at two loads, capacity, and what to try next.
- [The tables of 0.4.0](tables-0.4.0.md): every shipped scenario, the rival policies and the fault matrix.
- [The final runs of 0.6.0](final-runs-0.6.0.md): part of the matrix, other policies, and ordinary days.
- [The final runs of 0.5.0](final-runs-0.5.0.md): capacity and cost beside 5835c905, and why the goals were missed.
- [Where the time goes](where-the-time-goes.md): checkouts on 32 cores, by phase and thread, and what makes the tail.
- [Slow spells near capacity](slow-spells.md): the disk, merges and collections, and ways of sharing the cores that lost.
- [Outside checks of 0.5.1](outside-checks-0.5.1.md): records under faults, an upgrade and restores, held against the promises.
- [Outside checks of 0.5.2](outside-checks-0.5.2.md): an upgrade to format 7, the marketplace at its limits, and a wrong replay of a refund.
- [Outside checks of 0.6.0](outside-checks-0.6.0.md): the marketplace and the feed through lost history, restores and wrong clocks, with three finds.
- [Outside checks of the flat store](outside-checks-flat-store.md): an upgrade, kills with a small cache, growth and restores.
- [The outside audit of 0.4.0](audit-0.4.0.md): each promise, every run, and the tests that changed.
- [The cost of the groundwork](cost-of-the-groundwork.md): digests, cold reads and general quorums, against 5835c905.
- [What became of the bugs that were reported of 0.5.0](bug-status.md)
- [The checks after the last fix](last-checks.md): the audit, a record under faults, upgrades, timed drills, and each promise's state.

# Bugs

One entry for each bug: how it showed, its cause, its fix and its test. The [known issues](../../docs/known-issues.md) are those still open.
A fixed bug's script is deleted once a test in CI stands for it. Those of the API, the clients and the edge are in commit b8cabaf6, under `harness/finds`.

## The store and replication

- [Closing shared memory interrupted its readers](closing-memory-interrupts-readers.md)
- [One parcel deposed its destination's leader again and again](core-big-parcel-deposes-leader.md)
- [A backlog of credits never crossed a slow link](core-big-parcel-never-settles.md)
- [A caller that missed `accept-loss` stopped the group again](core-late-witness-revives-accepted-loss.md)
- [A node that came back on another machine looked like its callers' standstill](core-longer-uptime-drops-calls.md)
- [A replica without its lineage refused its own folder](core-missing-lineage-refused.md)
- [A node that could open no file for a moment exited](core-no-descriptor-ends-node.md)
- [A disk without inodes ended its replica](core-out-of-inodes-ends-replicas.md)
- [A passing read error stopped a shard whose files were whole](core-passing-read-error-ends-shard.md)
- [After its callers pause, a healthy cluster refuses fresh keys](core-pause-of-callers-refuses-fresh-keys.md)
- [A paused pricing node used a replaced price](core-paused-vm-uses-old-price.md)
- [A group that had gone back did not wait for its pricing nodes](core-pricing-witness-not-awaited.md)
- [The scrub passed a journal that had lost its end](core-scrub-misses-short-journal.md)
- [A leader with slow reads never handed over](core-slow-reads-keep-leader.md)
- [A gateway's standstill during a stall blocked its queue](core-standstill-blocks-gateway-queue.md)
- [After a node's clock stood still, it ran expired work for hours](core-suspended-node-runs-expired-work.md)
- [A suspended pricing node charged a replaced price](core-suspended-pricing-charges-old-price.md)
- [A second `accept-loss` put the term ahead of the clock](core-third-loss-revives-accepted-loss.md)
- [A leader that callers could not reach kept its shard](core-unreachable-leader-stays.md)
- [Long baskets ended a store with the least heap](record-least-store-heap-runs-out.md)
- [Catalog uploads filled the store's heap](engine-imports-fill-store-heap.md)
- [A journal position had 44 bits and no guard](journal-position-overflow.md)
- [A backlog of bulky entries could fill a replica's memory](K13-bulky-replay.md)
- [Moved keys of edits never expired](K15-moved-keys-never-expire.md)
- [A pricing node's prices passed their fifth of the heap after a growth](K16-prices-pass-their-share.md)
- [The runs' tables of contents grew for ever](K16-run-contents.md)
- [A lost price that was read ahead of the feed stayed for good](lost-price-read-ahead.md)
- [Three gaps in how bad requests are answered and described](oversized-and-unreadable-requests.md)
- [Nothing compares the replicas' contents](replicas-are-not-compared.md)
- [An edit of a left-out host's topology.yaml undid an earlier apply](stale-topology-undoes-apply.md)
- [The wait that accept-loss ended returns at the next election](store-accept-loss-wait-returns.md)
- [Under a locale with other digits, a replica could not find its log](store-arabic-locale-forgets-log.md)
- [A wall clock that stepped back froze a merge](store-clock-back-stalls-merge.md)
- [One failed sync made a replica discard its log and state](store-failed-sync-discards-replica.md)
- [A flipped bit in a replica's label is never repaired](store-flipped-label-never-repaired.md)
- [A full disk kept two healthy replicas from rejoining](store-floor-from-full-disk.md)
- [Flushes did not sync as they wrote](store-flushes-sync-late.md)
- [Nothing kept a second process out of some data folders](store-folder-not-locked.md)
- [No node was launched while the cluster's folder was on a full disk](store-full-folder-launches-nothing.md)
- [Under a translated locale, a replica exited on a full disk](store-german-locale-full-disk.md)
- [Merges could use every CPU](store-merges-use-every-cpu.md)
- [A missing MANIFEST ended every start](store-missing-manifest.md)
- [Putting the newest data back destroyed it](store-newest-data-put-back-is-overwritten.md)
- [Newest data that is put back is still overwritten if the watermarks went back too](store-put-back-still-overwritten.md)
- [On data of 0.3.0, a key that was quoted with spaces answers for the bare key](store-quoted-key-answers-for-bare-key.md)
- [A key that was closed in quotes under 0.4.0 differed between replicas](store-quoted-key-differs-by-replica.md)
- [A replica passed `/readyz` while it needed a snapshot](store-ready-between-snapshots.md)
- [A replica that was rebuilt from the log forgot the padded keys of 0.3.0](store-rebuilt-replica-forgets-padded-keys.md)
- [A replay was suspected of reading the archive](store-replay-may-read-archive.md)
- [A store's resident memory crept up](store-resident-memory-creeps.md)
- [A rolling restart beside a dead group stops a healthy one](store-rolling-restart-beside-dead-group.md)
- [The scrub did not check a table's filter](store-scrub-skips-filters.md)
- [A key retired on a restored cluster returned with the next restore](store-second-restore-revives-key.md)
- [A paused leader never served a snapshot again](store-snapshot-source-wedged.md)
- [A replica that was started on a full disk exited](store-start-on-full-disk.md)
- [A follower that could not write filled the leader's disk](store-stuck-follower-fills-leader.md)
- [Three bad tables are not repaired once the logs have been cut](store-three-bad-tables-cut-log.md)
- [A bad table in each of three replicas was not repaired](store-three-bad-tables.md)
- [Ticks hide a lost write from a late witness](store-ticks-hide-lost-write.md)
- [One unreadable block crashed a replica at every start](store-unreadable-block.md)
- [A vote-out beside a full disk](store-vote-out-beside-full-disk.md)
- [Gaps in the watermarks and the callers' word](store-watermark-gaps.md)
- [Four leads around lost history that led to no change](store-witness-leads.md)
- [Nobody was voted out while leaders kept changing](vote-out-across-leaders.md)
- [One follower's full disk used up its peers' open files](core-full-follower-uses-up-peers-files.md)
- [A rebuild stayed with a source whose disk had turned slow](core-rebuild-stays-with-slow-source.md)
- [A group's doubt came back after it had ended](store-ended-doubt-comes-back.md)
- [A survivor on an old disk went on without asking the third replica](store-old-pair-goes-on-alone.md)
- [A repeated acceptance of a loss was not synced](store-repeated-acceptance-unsynced.md)
- [A replica forgot that it had started empty](store-restarted-rebuild-counts-as-log.md)
- [Holds after `accept-loss`](store-holds-after-accept-loss.md)
- [A repair bred replicas if their start took longer than `repair_after`](core-repair-spawns-replicas-without-bound.md)
- [A replica went on answering when it knew that a peer differed](store-disputed-replica-answers.md)
- [No test showed that a watermark outlasts a power cut](store-watermark-outlasts-power-cut.md)
- [A move makes no progress among frequent elections](move-never-ends-among-elections.md)
- [A store's memory rose by 0.5 MiB a minute](store-memory-rises-in-a-soak.md)
- [After a cold start, checkouts need the archive](store-cold-start-needs-the-archive.md)
- [A flood of calls costs the leader an election](store-flood-costs-an-election.md)
- [A read of the archive that hung kept a group closed](store-hung-read-keeps-group-closed.md)
- [A store with a small heap ran out of memory](store-small-heap-runs-out.md)
- [After a pause, credits of long baskets fell ever further behind](core-credits-never-catch-up.md)
- [Two wrong clocks of five set a group's time at a start](core-minority-clock-wins-a-start.md)
- [A shard with many large carts could not start again](limits-carts-end-starting-replicas.md)
- [One busy account ended its shard for good](limits-one-owner-ends-shard.md)
- [A merchant who removed its catalog stalled the shard](limits-removals-stall-the-shard.md)
- [Replicas decided one late capture differently](record-late-captures-split-replicas.md)

## Histories under faults, and money

- [A request without prices was refused after a second](late-refusal-for-prices.md)
- [A paused virtual machine charges a replaced price](paused-vm-charges-old-price.md)
- [A caller who hung up on a waiting write could not close its key for 30 s](record-close-after-hang-up-starves.md)
- [Retried closes at an idle gateway pass the bound](record-closes-at-idle-gateway-amplify.md)
- [After a gateway's pause, keys in doubt take 45 s to close](record-closes-late-after-gateway-pause.md)
- [In light traffic, keys in doubt took over a minute to close](record-closes-starve-in-light-traffic.md)
- [A close that counted its attempts waited behind the backlog](record-counted-close-waits-in-book.md)
- [A dead shard's closes took the other shards' spare](record-dead-shards-closes-take-spare.md)
- [Retries of excessive refunds overdraw the store's budget](record-excessive-refunds-overdraw-retry-budget.md)
- [A few waiters waited for the end of the book](record-few-waiters-wait-for-the-book.md)
- [Groups that lost their last writes together went unnoticed](record-K1-last-writes-rolled-back.md)
- [A rollback that no witness survives](record-K1-no-witness-survives.md)
- [The rollback of a cluster's only group was not noticed](record-K1-only-group-rolled-back.md)
- [A rollback without a witness was never noticed](record-K1-rollback-never-noticed.md)
- [A rolled-back group answered before its witness was heard](record-K1-rolled-back-shard-answers.md)
- [Store hosts that go back as a whole](record-K1-whole-hosts-rolled-back.md)
- [One bad block in each replica stopped the shard](record-K11-three-bad-blocks.md)
- [A gateway that lost its callers sent all its waiters at once](record-K18-stopping-gateway-bursts.md)
- [`replace` trusted a survivor's old disk](record-K2-replace-trusts-old-disk.md)
- [`replace` trusted a survivor's recent copy](record-K2-replace-trusts-recent-disk.md)
- [Two sides of a cut each made their own map](record-K3-two-maps-one-version.md)
- [Every new map dropped the room that a gateway had promised](record-K31-new-map-drops-room.md)
- [A folder copied before its first start founded every shard again](record-K4-copied-folder-founds-again.md)
- [Every host set up again from the first hand-out founded the cluster again](record-K4-early-copies-on-every-host.md)
- [New machines from the first hand-out found the cluster again](record-K4-early-copies-on-new-machines.md)
- [Two hosts with different token keys both ran under `run`](record-K4-two-token-keys-run.md)
- [A restore brought a retired token key back](record-K5-restore-revives-retired-key.md)
- [A replay was refused while its merchant's shard was down](record-K6-replay-refused.md)
- [A balance stopped at 2^63 - 1](record-K7-balance-saturates.md)
- [The books never balanced after `accept-loss`](record-K7-books-after-accept-loss.md)
- [A growth's target that goes back strands its slots](record-K8-rolled-back-target-strands-slots.md)
- [`accept-loss` never ended with a large catalog](record-large-catalog-never-recounted.md)
- [A group that had lost history gave out its old prices](record-lost-history-sells-at-old-price.md)
- [A paused machine with a pricing node and a ledger charged an old price](record-paused-host-charges-old-price.md)
- [A paused machine quoted a replaced price](record-paused-host-quotes-old-price.md)
- [A paused ledger charged checkouts that had expired](record-paused-vm-charges-held-checkouts.md)
- [`accept-loss` reopened slots from half a copy](record-reopened-slots-come-from-half-a-copy.md)
- [Repeated refunds of old orders wait for a reading of all the merchant's events](record-repeated-old-refunds-scan-the-feed.md)
- [Retried closes passed the retry budget](record-retried-closes-amplify.md)
- [A source that went back to before its move kept the credits of accounts that it had given away](record-rolled-back-source-keeps-credits.md)
- [A ledger that woke from a suspension charged a replaced price](record-suspended-ledger-charges-old-price.md)
- [A product was oversold after two accepted losses](record-two-losses-oversell.md)
- [In light traffic, a batch waited 30 s and was refused](record-waiters-expire-in-light-traffic.md)
- [A repeated restore kept the retired key of its first try](repeated-restore-keeps-retired-key.md)
- [A query was ignored, and the answer was about somebody else](shop-query-ignored.md)
- [A funded shopper was declined for good](shop-top-up-not-spendable.md)
- [A graceful stop could leave a top-up `unknown`](shop-top-up-unknown-in-graceful-stop.md)
- [A checkout of limited stock was refused late](shop-late-refusal-of-limited-checkout.md)
- [A loss that reaches back across a removal cannot be accepted](record-rollback-across-removal-strands-slots.md)
- [An old reservation sold a product that had no stock](record-old-reservation-sells-without-stock.md)
- [The only buyer was declined for its own reservation](record-own-reservation-declines-only-buyer.md)
- [A replay takes a unit, and another buyer is declined for good](record-replay-takes-last-unit.md)
- [A limited product cannot be given a new price safely](record-repricing-oversells.md)
- [A stalled group's shoppers sold out a healthy merchant](record-stalled-shoppers-sell-out-product.md)
- [A wrong clock ended all holds, and then stopped time](record-wrong-clocks-end-or-freeze-holds.md)
- [A top-up whose credit was lost is `unknown` for ever](shop-lost-top-up-stays-unknown.md)
- [A settled order's refund got `order_not_settled`](shop-busy-disk-called-order-unsettled.md)
- [A product that was created anew with a stock oversold](shop-recreated-product-oversells.md)
- [While the archive was down, a hold could not be captured, but expired](record-archive-outage-expires-holds.md)
- [Held units came on top of a stock that was set since](shop-held-units-top-up-a-new-stock.md)
- [A dead group's reservations hid all others from the sweep](shop-sweep-sees-one-page.md)
- [`accept-loss` booked nothing while format 4 was in force](shop-accept-loss-fails-in-format-4.md)
- [A ledger that was cut off kept the sweep to itself](shop-cut-off-ledger-keeps-the-sweep.md)
- [A dead archive stopped the freeing of all reservations](shop-dead-archive-blocks-fences.md)
- [No call changed a hold without stranding the held units](shop-put-strands-held-units.md)
- [One slow wait for reserved units timed out a crowd](shop-slow-wait-times-out-the-crowd.md)
- [A cursor from lost history skips new events](core-lost-history-breaks-cursors.md)
- [Nothing bounded the parcels that a ledger held](ledger-parcels-have-no-bound.md)
- [Old data denied a paid order, and a good cursor](old-data-denies-orders-and-cursors.md)
- [A shopper's order stayed `held` for good](shopper-stays-held-after-accept-loss.md)
- [A credit that arrives again hides a loss from a cursor](core-credit-delivered-again-hides-loss.md)
- [Buyers who keep resending leave a crowd undecided](shop-replays-keep-a-crowd-undecided.md)
- [One stalled call made a buyer wait four times as long](shop-stalled-call-stretches-the-wait.md)
- [A checkout could escape a removal after a loss](bars-lost-with-history.md)
- [A move ended the holds that a wait for the archive had kept](core-move-ends-kept-holds.md)
- [While `accept-loss` ran, a held order was called gone, and then came back](core-returned-hold-precedes-complete-through.md)
- [The feed's 400s could not be told apart](feed-400s-look-alike.md)
- [A feed's cursor missed its 400](feed-cursor-misses-its-400.md)
- [A feed's cursor missed a restore](feed-cursor-misses-a-restore.md)
- [A cursor was refused though both its last events survived](feed-refuses-a-surviving-tie.md)
- [A sale came in the feed under a second id](feed-second-id-after-loss.md)
- [A merchant who kept trying lost a hold at the edges of an archive's outage](holds-lost-at-an-outages-edges.md)
- [A failed read told a feed reader that its events were lost](links-cursor-check-hides-read-error.md)
- [Concurrent fundings took an operator below its floor](links-fundings-pass-the-floor.md)
- [Pledges went wrong after a loss, and returned fees passed the floor](pledges-and-fees-miss-the-floor.md)
- [A funding that was `refused` had bound its key](links-refused-funding-binds-key.md)
- [A funder got a lost funding back without its key](losses-funding-comes-back-without-key.md)
- [A shopper without money can keep a limited product from being sold](market-penniless-shopper-blocks-product.md)
- [A card order's refund waited for the shopper](ops-card-refund-watches-the-wrong-party.md)
- [A later refund stood for an earlier one](ops-later-refund-hides-a-lost-one.md)
- [After `accept-loss`, an operator got 404 for a paid order](ops-operator-loses-sight-of-surviving-order.md)
- [Three seconds of a wrong clock stopped all sales long afterwards](public-clock-excursion-kills-offers.md)
- [After `accept-loss`, a hold gave its money back again](record-hold-ends-twice-after-loss.md)
- [A refund that its merchant had lost could be paid again](refund-paid-again-after-loss.md)
- [The whole feed stopped with its reader's shard](security-feed-stops-with-operators-shard.md)
- [A void raised a stock above its limit](void-raises-stock-past-its-limit.md)
- [Steps from before the upgrade came back without their keys](losses-old-steps-come-back-keyless.md)

## Backup and restore

- [A cut from a deposed leader](backup-deposed-leader-stale-cut.md)
- [A backup whose restored cluster never survived a restart](backup-election-poisons-backup.md)
- [`backup` failed under a path with an emoji](backup-emoji-folder-fails.md)
- [A failed backup kept the files that it had fetched](backup-failure-frees-nothing.md)
- [`up` gave a half-restored folder a topology](backup-interrupted-restore-then-up.md)
- [Credits settled into a group that was known to be rolled back](backup-put-back-loses-credits.md)
- [A restore refused tokens from before an unfinished rotation](backup-restore-drops-old-tokens.md)
- [A restore can oversell limited stock](backup-restore-oversells.md)
- [A restored cluster waits for a group that nobody asked for](backup-restore-waits-for-new-group.md)
- [A restore from the archive silently takes less than it could](backup-restore-takes-the-trial.md)
- [`rotate token` could not finish beside a host whose only gateway was a spare](backup-rotate-blocked-by-spare.md)
- [One flipped bit gave a backup that lacked paid keys](backup-rotten-manifest-drops-writes.md)
- [A rotation to a chosen key dropped the key before last](backup-second-rotation-drops-key.md)
- [`backup --out s3://...` wrote to a local folder](backup-url-is-a-folder.md)
- [`backup` gave up on a leader that refused for a while](ops-backup-gives-up-on-refusing-leader.md)
- [A second restore from one `init` folder cannot start](ops-second-restore-shares-identity.md)
- [A share that is unmounted for seconds ends the continuous backup](ops-unmounted-archive-ends-backup.md)
- [Old data becomes the archive's latest cut](ops-rolled-back-group-overwrites-archive.md)
- [A backup to a disk that was too small repeated its copy dozens of times](ops-backup-repeats-whole-copy.md)
- [The first backup after an upgrade deleted the way back](ops-backup-replaces-the-way-back.md)
- [A stale list hides the earlier release's newer backup](backup-stale-list-hides-newer.md)
- [`accept-loss` gives up writes that the archive has](archive-accept-loss-gives-up-archived-writes.md)
- [One dead group makes a restore lose the other groups' writes](archive-dead-group-holds-back-restore.md)
- [Segments that the archive has lost are not sent again](archive-lost-segments-not-sent-again.md)
- [A rollback goes unnoticed although the archive has the lost writes](archive-mark-lags-its-log.md)
- [A chunk that a restore does not need stops it](archive-needless-chunk-blocks-restore.md)
- [A new replica takes a bare mount point for the archive](archive-new-replica-signs-bare-mount-point.md)
- [Hosts that `recover` left behind spoil the continuous backup](archive-rival-timeline-after-recover.md)
- [In the middle of an upgrade, accept-loss cannot book the loss](ops-accept-loss-mid-upgrade-cannot-book.md)
- [A loss is hidden once the group that told of it is removed](ops-restore-after-removal-never-serves.md)
- [A restore drops a group that was added while group 0 was behind](ops-restore-ignores-added-group.md)
- [After a restore, accept-loss finds no copy of slots that the archive has](ops-restored-accept-loss-empties-slots.md)
- [A second history began while the archive was out of reach](record-late-archive-lets-keys-pay-again.md)
- [An election in the control group counted as a cold start](store-control-election-makes-group-await-archive.md)
- [One host without the archive stopped its group after a cold start](store-leader-without-archive-stops-group.md)
- [A lost segment that only a follower had was not sent again](ops-followers-segment-never-sent-again.md)
- [A group that was removed while the archive was down never shipped its log](ops-removed-group-never-archives-its-log.md)
- [An election ends `accept-loss`](accept-loss-ends-at-an-election.md)
- [An outage of the archive stops readers with old cursors](archive-outage-stops-old-cursors.md)
- [A new place for an S3 archive ended a group's leader](archive-move-ends-leader.md)
- [`apply` accepted a bucket for which the nodes had no keys](public-applied-bucket-lacks-keys.md)
- [Another program's `~/.aws/config` ended each leader](public-aws-config-ends-replicas.md)
- [A listing that was cut short restored old data](public-cut-listing-restores-old-data.md)
- [In S3, the continuous backup slowed down as the cluster aged](public-old-marks-slow-every-upload.md)
- [One broken download ended a whole restore](public-one-reset-ends-restore.md)
- [A restore from S3 fetched a group's log one object at a time](public-restore-reads-one-by-one.md)
- [A leader shipped on behind a damaged object of its archived log](ops-damaged-log-object-goes-unnoticed.md)
- [`up` hid a loss behind a growth if the archive had moved](ops-moved-archive-hides-lost-history.md)
- [An empty piece in the archive stopped all further bases](public-empty-piece-stops-bases.md)
- [An election reset the backup's lag](ops-election-resets-backup-lag.md)
- [A restored cluster had no continuous backup before `accept-loss`](ops-no-backup-before-accept-loss.md)
- [`restore` took a link to the archive for another archive](ops-restore-refuses-linked-archive.md)
- [A second restore before `accept-loss` found no cut, or passed over a cluster](ops-second-restore-before-accept-loss.md)
- [`accept-loss` after a rollback across a growth stranded half the accounts](ops-rollback-across-growth.md)
- [The environment could move a bucket, and one conflict ended a first start for good](archive-bucket-departs-from-s3.md)
- [`down` skipped the last upload, and one damaged base cost a day of cuts](archive-lacks-restorable-times.md)
- [Two changes of the archive never came to an end](archive-moves-that-never-end.md)
- [Backups held the certificates' private keys in the clear](backup-holds-plain-keys.md)
- [A card order could expire while its funding waited for the archive](funding-waits-for-the-archive.md)
- [The kit for a lost region brought paid offers and revoked tokens back](links-kit-revives-offers-and-tokens.md)
- [A restored group skipped the wait for its archive](links-unmarked-group-skips-the-archive.md)
- [A bare mount point swallowed the continuous backup](ops-bare-mount-swallows-backup.md)
- [In containers, a second restore of one backup had the first one's identity](ops-containers-second-restore.md)
- [After a hung archive, its new place got no backup and no marks](ops-hung-archive-outlasts-its-move.md)
- [`restore --to` had no cut for the whole of one group's outage](ops-no-cut-during-a-shards-outage.md)
- [A restore into a new topology dropped `offers: required` and `limits`](ops-restore-drops-offers-required.md)
- [A cut from the middle of `accept-loss` restored to books that never balanced](ops-restore-inside-accept-loss.md)
- [A rollback to before a move of the archive went unnoticed](ops-rollback-across-archive-move.md)
- [A rollback brought back a removed issuer, and dropped `offers: required`](ops-rollback-undoes-settings.md)
- [The archive's outage stopped a feed reader who kept up](record-feed-stops-without-archive.md)
- [A segment that a move had trimmed could not be logged as archived](archive-refuses-a-trimmed-segment.md)
- [One call that hung ended a group's marks](archive-one-hung-call-ends-the-marks.md)
- [Damage to the backup's older objects went unseen](backup-older-objects-rot-unseen.md)

## Shape, folders and keys

- [apply put nodes in service that their callers could not reach](apply-lists-unreachable-nodes.md)
- [A host with an old token key made another certificate authority](authority-from-unrotated-key.md)
- [Hosts that share a home folder took each other's votes for their own](map-shared-home-mixes-receipts.md)
- [Votes on the map that are forgotten, or overruled](map-votes-forgotten-or-overruled.md)
- [After `accept-loss`, a growth's source swallowed confirmed credits](ops-accepted-source-swallows-credits.md)
- [After `accept-loss`, a growth's source trusted a target that had gone back too](ops-accepted-source-trusts-rolled-back-target.md)
- [`apply` moved slots away from nodes that were stuck on an old map](ops-apply-misses-nodes-on-old-map.md)
- [`apply` that gave a host its DNS name stopped that host's stateless nodes](ops-apply-of-dns-names-stops-tiers.md)
- [A backup lacked the gateways' own certificate](ops-backup-lacks-gateway-certificate.md)
- [A backup overwrote the word of a retirement](ops-backup-overwrites-word-of-retirement.md)
- [After a boot, a restore brought a retired key back](ops-boot-revives-key-of-roots-backup.md)
- [`backup` on a stopped folder read its running copy](ops-copy-backs-up-the-original.md)
- [Two small faults before a first start](ops-fresh-folder-slips.md)
- [A gateway accepted a retired key that was left in `token.key.next`](ops-gateway-takes-stale-next-key.md)
- [Generations of a backup shared one lock](ops-generations-share-a-lock.md)
- [A growth never ended if a group had lost history](ops-growth-never-ends-under-lost-history.md)
- [An IPv6 host could not link with an IPv4 one](ops-ipv6-host-cannot-link.md)
- [One machine under two names held a group's majority](ops-one-machine-under-two-names.md)
- [A key that 0.3.0 stored with a space could pay twice](ops-padded-key-pays-twice.md)
- [A key that is paid again after `accept-loss` shares its order id](ops-paid-again-shares-order-id.md)
- [A node that slept through a rotation blocked every later one](ops-paused-node-blocks-rotations.md)
- [A gateway whose plan was taken back comes into service with a retired key](ops-plan-taken-back-keeps-retired-key.md)
- [A replica whose plan was taken back keeps running](ops-plan-taken-back-leaves-replicas.md)
- [A store group whose plan was taken back comes into service with a retired key](ops-plan-taken-back-lists-group-with-retired-key.md)
- [A growth's source and target that went back together left slots unserved](ops-put-back-mid-growth-strands-slots.md)
- [A refund of an order whose credit was lost gets 503 for ever](ops-refund-of-lost-credit-waits-for-ever.md)
- [A refused `apply` had changed the cluster](ops-refused-apply-changes-the-cluster.md)
- [A gateway that was removed while it was silent takes a retired key when it returns](ops-removed-gateway-takes-retired-key.md)
- [A host that came back with a new address was never found](operator-new-address-never-found.md)
- [Adding hosts put two replicas of a group in one zone](operator-added-hosts-mix-zones.md)
- [After a second lost machine, the command that `status` named could not finish](operator-named-replace-cannot-finish.md)
- [After a stall of the store, spare gateways refused a tenth of new checkouts](spare-gateway-refuses-after-stall.md)
- [A host that was given its DNS name could not run `apply` first](ops-renamed-host-cannot-apply-first.md)
- [A restored folder lost its certificate when it was renamed](ops-renamed-restore-loses-certificate.md)
- [`replace` started the new holder on a folder that was refused](ops-replace-keeps-refused-folder.md)
- [A restore made a new key although the backup held the valid one](ops-restore-drops-next-key.md)
- [A restore makes a new key although the backup holds one that was still accepted](ops-restore-drops-waiting-key-after-next-rotation.md)
- [`restore` refused the topology that `backup` had written](ops-restore-refuses-own-topology.md)
- [A restore brings back a retired key from a stale `token.key.next`](ops-restore-revives-stale-next-key.md)
- [After a restore or an upgrade, a returning gateway took the retired key](ops-restored-gateway-takes-retired-key.md)
- [Hosts that are restored with different token keys all serve](ops-restored-hosts-take-two-keys.md)
- [After an `apply` by root, no node of the service's user started again](ops-root-apply-stops-every-start.md)
- [`rotate link` waits for a replica that is moving to a dead host](ops-rotate-link-after-move-to-dead-host.md)
- [A rotation skipped a store group that an unfinished `apply` was adding](ops-rotate-skips-arriving-group.md)
- [A rotation skipped a host that an unfinished `apply` was adding](ops-rotate-skips-arriving-host.md)
- [A running spare gateway that misses a rotation keeps the retired key](ops-rotate-skips-running-spare.md)
- [A second restore borrowed the old folder's certificate](ops-second-restore-borrows-certificate.md)
- [Gateways that were cut off while the pricing tier moved never learned the map](ops-silent-gateway-misses-the-map.md)
- [A store host that a rotation had skipped kept the others from starting](ops-skipped-host-blocks-cold-start.md)
- [`status` showed no change under way after a growth was interrupted](ops-status-hides-unfinished-growth.md)
- [`status` did not name a spare gateway that still took a retired key](ops-status-misses-running-spare.md)
- [`up` launched nothing while the cluster's folder was on a full disk](ops-up-fails-on-full-folder.md)
- [`up` said "Taking writes" beside a group that had lost history](ops-up-passes-lost-history.md)
- [An upgrade from 0.3.0 refuses a replica that was rebuilt](ops-upgrade-refuses-rebuilt-replica.md)
- [A woken gateway whose plan was taken back took the retired key](ops-woken-arrival-takes-retired-key.md)
- [A backup from a host that had missed a rotation held only the retired key](runbook-backup-on-spare-host-has-retired-key.md)
- [`backup` replaced the only copy of lost writes, once the log had grown past it](runbook-backup-replaces-newer-history.md)
- [No way on from a survivor that missed two changes of seat](runbook-one-of-three-after-two-replaces.md)
- [After a shard lost writes, pricing nodes missed a later price for good](runbook-one-of-three-keeps-replaced-price.md)
- [A power cut after a rotation left an empty key](runbook-power-cut-empties-rotated-key.md)
- [A restore on a host without replicas left a folder that began empty](runbook-restore-of-nothing-begins-empty.md)
- [A restore preferred the retired key of a folder that had gone back](runbook-restore-prefers-older-keys.md)
- [apply does not start its own machine's nodes if they hold most replicas](seats-apply-does-not-start-own-stores.md)
- [`apply` stopped live replicas, and called their data deletable](seats-apply-stops-other-hosts.md)
- [`backup` failed if the cluster's folder was full or read-only](seats-backup-needs-room-in-folder.md)
- [`apply` reported success for a plan that was taken back](seats-cancelled-apply-reports-success.md)
- [A rotation in a copy of the folder retires the original's key in its backups](seats-clone-poisons-backups.md)
- [A rotation on a clone of the machine replaced the original's key in its backups](seats-cloned-machine-poisons-backups.md)
- [Killing each command at each of its steps](seats-commands-killed-at-each-step.md)
- [A copy that ran on other hosts was taken for the original](seats-copy-on-other-hosts.md)
- [An edit of `base_port` on one stopped host made other hosts' nodes exit](seats-edit-on-one-host-stops-others.md)
- [A stopped folder took the map of its running copy](seats-folder-takes-map-of-its-copy.md)
- [An interrupted `replace` could not be repeated](seats-interrupted-replace-cannot-be-repeated.md)
- [A gateway on a machine with two addresses can refuse everything](seats-key-check-from-other-address.md)
- [An apply that gives the store's host another address cannot be repeated](seats-killed-apply-cannot-be-repeated.md)
- [A command that was killed as it launched a node lost track of it](seats-killed-command-orphans-node.md)
- [No node could start once a lost machine's name stopped resolving](seats-lost-host-name-stops-starts.md)
- [Naming a host moved its gateway to another port](seats-naming-a-host-moves-gateway-port.md)
- [New commands failed against nodes of 0.4.0, with false reasons](seats-no-backup-during-upgrade.md)
- [A host with an old map voted again](seats-old-map-votes-again.md)
- [Spreading one machine over three gave up a replica too early](seats-one-machine-to-three.md)
- [`replace --host` left the new host out of the map](seats-replace-new-host-forgotten.md)
- [A gateway that was down during a retirement goes on taking the key](seats-returning-gateway-takes-retired-key.md)
- [An `apply` that was held up removed a store group](seats-rival-apply-drops-groups.md)
- [A backup by root shut the cluster's own user out](seats-root-backup-breaks-rotate.md)
- [A rotation passed a silent store host, and the gateway could not restart](seats-rotate-skips-silent-store-host.md)
- [`run` refused a machine's second container](seats-second-container-refused.md)
- [A host that a rotation had skipped could keep a gateway from serving](seats-skipped-host-blocks-gateway.md)
- [A stopped cluster's replicas could all be moved at once](seats-stopped-move-empties-shard.md)
- [A store host that was given a gateway after the upgrade served the retired token key](seats-store-host-revives-retired-key.md)
- [An unreadable file in the folder stopped every cold start](seats-stray-file-stops-cold-start.md)
- [Turning `tls` on gave each host its own certificate authority](seats-tls-turned-on-splits-hosts.md)
- [A rotation on a trial restore gives the real restore the trial's key](seats-trial-key-replaces-real-key.md)
- [A clone with its original's id and network cards replaced the key in its backups](seats-twin-poisons-backups.md)
- [Two `replace` commands ended a shard](seats-two-replaces-end-a-shard.md)
- [`up` on a host without a gateway asked only `gateway-0`](seats-up-asks-only-gateway-0.md)
- [A folder that 0.4.0 made and never ran was said to have run](seats-upgrade-before-first-start.md)
- [After an upgrade a gateway exited, if 0.4.0 had rotated its key](seats-upgrade-ends-rotated-gateway.md)
- [One frozen shard slowed checkouts within a healthy one](shape-K34-frozen-shard-slows-healthy-one.md)
- [A ledger that is cut off from one shard keeps the outbox](shape-K35-cut-off-ledger-keeps-lease.md)
- [A growth ended the new group's replicas with an out-of-memory error](shape-K36-growth-out-of-memory.md)
- [After a leader is killed late in a large move, apply gives up](shape-K37-move-stands-still.md)
- [After apply is killed in a growth, one group's stall spreads](shape-K38-stale-map-spreads-stall.md)
- [`up` failed after an interrupted growth](shape-K39-up-fails-after-interrupted-growth.md)
- [After a growth was taken back, the next was stuck on an old record](shape-K40-growth-stuck-on-stale-seat.md)
- [`books` and `backup` failed while groups were being listed](shape-K41-books-fail-during-growth.md)
- [An upgrade stays down if a host missed a change](upgrade-host-missed-apply.md)
- [A gateway was ready with an expired intermediate](ops-expired-intermediate-starts.md)
- [A rotation kept the leaked key, and said that it had not](ops-rotation-keeps-leaked-key.md)
- [The upgrade revived an issuer that only a host without gateways still had](ops-upgrade-takes-one-hosts-settings.md)
- [A repeated `replace` discarded the sound successor](seats-repeated-replace-discards-successor.md)
- [`replace` counted an empty disk as a survivor](seats-replace-beside-empty-disk.md)
- [The recount ignores an answer that turns it down](ops-recount-ignores-invalid-answer.md)
- [`apply` waits for ever for a replica on a full disk](ops-apply-waits-for-ever-on-full-disk.md)
- [A gateway that restarts during its move loses its name](ops-leaving-gateway-loses-its-name.md)
- [No command started in a release that was unpacked over another](ops-release-over-release-breaks-commands.md)
- [A restore on several hosts drops the certificate authority](ops-restore-on-several-hosts-loses-trust.md)
- [A replica that moved missed its data disk](ops-moved-replica-misses-its-disk.md)
- [An upgrade moved replicas before it read their zones](ops-upgrade-moves-before-zones.md)
- [The last host was refused while the store waited for it](ops-upgrade-with-zones-locks-out-host.md)
- [A host that gains the store tier shares a zone](ops-host-that-gains-store-shares-zone.md)
- [A late host starts without its edited settings](ops-late-host-drops-its-settings.md)
- [`recover` did not restart a node that was started by hand](ops-recover-skips-hand-started-node.md)
- [`recover` on a host that returned founded a second cluster](ops-recover-splits-returning-host.md)
- [A removed issuer was accepted behind a cut, and after `recover`](ops-removed-issuer-returns.md)
- [An issuer that was removed from a stopped cluster was accepted when it started](ops-stopped-edit-keeps-removed-issuer.md)
- [The upgrade dropped settings that only a tier's own hosts had](ops-upgrade-drops-tier-settings.md)
- [The newest data could not be put back after a `replace`](ops-put-back-after-replace-hangs.md)
- [`replace` trusted a survivor that had not heard the watermark](ops-replace-races-watermark.md)
- [Idle connections at an admin port blocked `/livez`](admin-idle-connections-block-probes.md)
- [Nothing paged without gateways, and a group of five lost votes unreported](ops-alerts-miss-gateways-and-fifth-voter.md)
- [`recover` brought a retired link key back](ops-recover-revives-link-key.md)
- [`replace --host` left a cluster with two store hosts](replace-adds-second-store-host.md)
- [A refused `replace` had already changed the cluster](ops-refused-replace-changes-control-group.md)
- [`replace --host` changed more of the topology than its host](ops-replace-host-changes-more-than-its-host.md)
- [`recover` could not be repeated once it had handed out its charter](ops-recover-cannot-be-repeated.md)
- [A killed `replace --host` could not be repeated](replace-host-forgets-its-host-when-killed.md)
- [A control group that had gone back across a growth did not notice](ops-control-disk-back-across-growth.md)
- [An election during an outage of the archive left no cut before it](ops-election-in-outage-leaves-no-cuts.md)
- [A growth hung after an earlier one was given up](ops-growth-hangs-after-giving-one-up.md)
- [The shipped manifests left the admin ports open to every pod](kubernetes-admin-ports-open.md)
- [`apply` left a tier's only node on a drained host](ops-drained-host-keeps-the-only-ledger.md)
- [One disk of a given-up history took half the accounts away](ops-given-up-disk-undoes-settings.md)
- [A host from a history that was given up undid later settings](given-up-host-undoes-settings.md)
- [A replica whose disk hung counted as sound](ops-hung-disk-passes-stop-and-check.md)
- [The documented 500 limits were refused, and a mistyped one passed in silence](ops-limits-refused-or-mistyped.md)
- [Two `stop`s at once halted a shard](ops-overlapping-stops-halt-a-shard.md)
- [`status` was healthy while limited products awaited a recount](ops-status-hides-an-unfinished-recount.md)
- [Beside a cut link, `stop` halted a shard](ops-stop-beside-a-cut-link.md)

## The gateway and admission

- [Advances of a window's spare added up over flows and gateways](edge-advances-add-up.md)
- [A write with a bad request line got no Outcome](edge-bad-request-line-has-no-outcome.md)
- [One shopper's removed cart lines stalled its shard](edge-cart-churn-stalls-shard.md)
- [Conditional writes were carried out](edge-conditional-writes.md)
- [A full outbox was called a stall](edge-full-outbox-called-stall.md)
- [A caller who half-closed lost its answers](edge-half-close-loses-answers.md)
- [A caller who half-closed was told that its deadline had passed](record-half-closed-caller-cannot-wait.md)
- [An expired token was sent later events](shop-expired-token-reads-new-events.md)
- [An oversized body ended unknown on Java 17](edge-large-body-hangs-java-17.md)
- [Window updates were ignored after oversized headers](edge-large-headers-strand-other-answers.md)
- [A healthy, lightly used cluster refused a quarter of bursty checkouts](edge-light-bursts-are-held.md)
- [After a quiet gateway's pause, an idle cluster refused a third of its requests](edge-light-hold-refuses-a-third.md)
- [Beside a dead machine, nginx uses up short deadlines](edge-nginx-spends-short-deadlines.md)
- [A paid checkout with a padded key was replayed as not applied](edge-padded-replay-says-not-applied.md)
- [A partial head was held for 120 s, not 10](edge-partial-head-held.md)
- [After a gateway's pause, merely refused keys crowded out those in doubt](edge-pause-makes-refused-closes-urgent.md)
- [Pipelined requests expired milliseconds after they were sent](edge-pipelined-requests-expire-early.md)
- [Retries after order_not_settled or history_lost counted as first attempts](edge-postponed-retries-amplify.md)
- [Price waiters pass the bound where each pricing node has little traffic](edge-price-waiters-pass-the-bound-when-spread.md)
- [Checkouts that wait for a price reach the ledger twice](edge-price-waiters-pass-the-bound.md)
- [Checkouts that wait for a price keep keys in doubt open](edge-price-waiters-starve-closes.md)
- [In light traffic, long deadlines no longer waited out a stall](edge-quiet-gateway-drops-waiters.md)
- [A restart of all gateways was taken for a handover](edge-restart-of-all-taken-for-handover.md)
- [A hold in moderate traffic refused over a tenth of new requests](edge-shallow-hold-refuses.md)
- [A stopping gateway never told a pipelining caller](edge-stopping-gateway-never-closes-pipeline.md)
- [A stopping gateway lost the answers of callers on slow links](edge-stopping-gateway-resets-slow-http2.md)
- [A stopping gateway lost the last answer of HTTP/2 over TLS](edge-stopping-tls-gateway-drops-last-answers.md)
- [Some valid shoppers could not be topped up](edge-top-up-of-prefixed-id.md)
- [A waiting batch takes the room of closes](edge-waiters-take-the-room-of-closes.md)
- [`up` succeeded with an expired gateway certificate](gateway-expired-certificate-unnoticed.md)
- [Under a quota of one core, a gateway keeps its helpers](gateway-quota-keeps-helpers.md)
- [A gateway whose certificate did not fit its key was ready](gateway-wrong-key-passes-ready.md)
- [A gateway host that missed a retirement went unseen](missed-retirement-goes-unseen.md)
- [A frozen gateway behind nginx kept its keys](nginx-frozen-gateway.md)
- [A steady wait to be read cuts the spare](pacer-steady-wait-cuts-spare.md)
- [The ceiling ends at the wrong time](ceiling-ends-at-the-wrong-time.md)
- [Hosts with one folder path overwrote each other's word of a retirement](same-path-hosts-share-a-note.md)
- [A request seemed newer than it was](turn-without-a-poll.md)
- [A gateway with a foreign token key served until it reached the store](unconfirmed-token-key-serves.md)
- [Young traffic gets no ceiling](ceiling-misses-young-traffic.md)
- [A woken gateway started no ceiling](woken-gateway-starts-no-ceiling.md)
- [A dip of the traffic held back the surge after it](dip-starts-ceiling.md)
- [Two `traceparent` lines got 400](gateway-two-traceparents-refused.md)
- [An invalid `traceparent` was continued](gateway-invalid-traceparent-continued.md)
- [Of four or five hosts, some were never repaired](lone-host-never-repaired.md)
- [Valid keys of a provider were passed over without a word](public-extra-key-op-drops-key.md)
- [Output that nobody read stopped elections and the fetching of keys](public-unread-log-blocks-threads.md)
- [A browser showed one shopper another's account](shop-browser-shows-another-shoppers-account.md)
- [Shoppers with a withdrawn key got 503 for ever, and never the 401](shop-withdrawn-key-never-gets-401.md)
- [A removed issuer's tokens paid after `apply` had returned](sign-in-removed-issuer-outlasts-apply.md)
- [A withdrawn key was trusted for as long as fetches failed](sign-in-withdrawn-key-outlasts-failed-fetches.md)
- [Three copies to a full disk stopped all repair](stuck-copies-stop-repair.md)
- [A failed read of a folder ended a replica](unreadable-folder-ends-replica.md)
- [A collector in `jvm_flags` stopped the nodes](public-collector-flag-stops-nodes.md)
- [A file server's folder stopped every later backup](public-nas-folder-stops-backups.md)
- [The adapters' threads kept one caller's thread-locals](adapter-threads-inherit-a-caller.md)
- [An expired cross-signature of the issuing root stops a start](cross-signed-root-stops-start.md)
- [Four slow calls turned a healthy host's answers into 403](detour-fails-healthy-http2-host.md)
- [`accept-loss` takes a bare mount point for an archive without copies](archive-accept-loss-ignores-unmounted-archive.md)
- [The loser's own kept copy hides its lost log](archive-kept-copy-hides-lost-log.md)
- [New marks are hidden after the archive has lost objects](archive-marks-invisible-after-archive-loss.md)
- [`DELETE` and a key's close ignored their bodies](api-delete-ignores-its-body.md)
- [A stall found closes in their line, and they were refused late](closes-in-line-refused-late.md)
- [A cut just after a short freeze passes the bound at the gateways](cut-after-freeze-passes-the-bound.md)
- [After one short pause, no later rest was excused](rests-add-to-an-earlier-pause.md)
- [An unreadable trust store ended every gateway](sign-in-bad-trust-store-ends-gateways.md)
- [A request that could not wait for a provider's key got no ticket](sign-in-refusal-has-no-ticket.md)
- [Tickets gave way where unmarked callers could have](tickets-give-way-to-unmarked-callers.md)
- [A TCP balancer answered the roll call for callers who were cut off](balancer-answers-roll-call.md)
- [Light traffic stayed with a failing peer](light-traffic-stayed-with-a-failing-peer.md)
- [Old data gave final answers about what it lacked](old-data-gave-final-answers.md)
- [A restore leaves hosts with two authorities, if only some have its key](restore-splits-the-authority.md)
- [The line for the ceiling held the late refusals](ceiling-line-refuses-late.md)
- [Waiters whose slots have moved expire while later checkouts are paid](core-removed-group-strands-waiters.md)
- [Top-ups that waited out a stall passed the bound](record-waiting-top-ups-pass-the-bound.md)
- [A page whose link dropped while it was idle lost its next checkout](shop-idle-link-blip-expires-next-checkout.md)
- [A gateway's pause was forgotten for tokens that it had not seen](shop-new-tokens-pass-the-bound.md)
- [A gateway's pause refused patient callers with new tokens](shop-pause-refuses-patient-new-tokens.md)
- [A further member made a provider's key unusable, and a revocation did not](sign-in-further-members-drop-key.md)
- [Batches under the ceiling passed for a stall](load-batches-refused-under-ceiling.md)
- [A cut went unnoticed on a server's light connection](load-shared-connection-starts-late.md)
- [A delay of the callers' link beside a lost gateway passes the bound](cut-beside-lost-gateway-passes-bound.md)
- [Bursts of long requests ended gateways with small heaps](bursts-end-small-nodes.md)
- [Each gateway grants a limited caller its whole burst](limit-bursts-at-each-gateway.md)
- [Long polls within their limits ended a gateway](limits-long-polls-end-gateway.md)
- [During a mass revocation, a restarted gateway refused everybody](limits-revocations-keep-gateway-closed.md)
- [Offers that waited out a stall ended the gateway](limits-waiting-offers-end-gateway.md)
- [A gateway that was cut off drew devices away from a healthy one](links-cut-gateway-draws-callers.md)
- [One pricing node that could not reach the store stopped revocations everywhere](links-cut-pricing-node-stops-revocations.md)
- [129 revocations signed out the other callers of a slot](links-full-slot-signs-out-bystanders.md)
- [An offer of a retired key paid through a gateway that was cut off](links-retired-key-offer-pays.md)
- [A revoked operator's offers still paid](links-revoked-operators-offers-pay.md)
- [A shard with lost history let a revoked token read again](links-rolled-back-shard-vouches-for-tokens.md)
- [A woken gateway paid with a revoked token](links-woken-gateway-serves-revoked-token.md)
- [An operator's reads of a frozen shard stopped the reads of a healthy one](market-order-read-stalls-other-shard.md)
- [One caller's short deadlines made a healthy route count as stalled](market-short-deadlines-stall-the-shard.md)
- [A ledger that cannot reach the store keeps getting calls](ops-cut-off-ledger-keeps-its-calls.md)
- [A running spare of the old release did not keep the way back open](ops-spare-gateway-ends-way-back.md)
- [A token whose scope was the list `["read"]` issued money](public-read-scope-in-a-list-writes.md)
- [A revoked token worked again later](public-revoked-token-comes-back.md)
- [A gateway with a slow clock made offers that had expired](public-slow-gateway-clock-kills-offers.md)
- [A shard with slow clocks answered 201 to revocations that ended nothing](security-slow-shard-voids-revocations.md)
- [After a pause of the store's machine, a revocation ended nothing](security-vm-pause-voids-revocation.md)
- [A woken gateway dated a revocation before its pause](security-woken-gateway-misdates-revocation.md)
- [A provider's withdrawn key is trusted while its fetches fail](withdrawn-key-in-a-providers-outage.md)

## Under load

- [What the fixes cost at the peak](cost-of-the-fixes.md)
- [The demo with deadlines of 2 s](load-demo-with-short-deadlines.md)
- [A drill with faults on the callers' link fails by chance](load-faults-on-callers-link-fail-by-chance.md)
- [A full machine stays knocked over](load-K10-starved-machine.md)
- [A gateway that cannot refuse fast enough](load-K14-gateway-falls-behind.md)
- [A growth copies twice, and frees nothing](load-K15-growth-wastes-work.md)
- [A stranger takes others' share](load-K17-stranger-takes-share.md)
- [Simulated cases that pass the bound](load-K19-simulated-amplification.md)
- [The adapters refuse after each short pause](load-K20-adapters-refuse-after-pauses.md)
- [Late starts near capacity](load-K21-late-starts.md)
- [Slow refusals near capacity](load-K22-slow-refusals.md)
- [Recovery takes over 15 s](load-K23-slow-recovery.md)
- [Closing a key takes over 15 s](load-K24-slow-close.md)
- [A woken gateway hangs up](load-K25-woken-gateway-hangs-up.md)
- [A cold cluster refuses checkouts](load-K26-cold-cluster-refuses.md)
- [A crowd hurts its bystanders](load-K27-crowd-hurts-bystanders.md)
- [Callers who do as they are told are refused](load-K28-callers-who-obey-are-refused.md)
- [Refusals long after a fault](load-K29-refused-long-after-fault.md)
- [Goodput dips in a change of shape](load-K30-resize-dips.md)
- [Reads of history are refused while slots move](load-move-sheds-history-reads.md)
- [The client after a graceful stop](load-K32-client-slow-after-stop.md)
- [Shipped scenarios that miss their goals](load-K33-shipped-scenarios-fail.md)
- [A hurried fleet's return overfills its link](load-hurried-fleet-overfills-link.md)
- [Handshakes keep a narrow link full](load-K9-handshakes-fill-link.md)
- [Stalls in a row break three rows of the audit](load-audit-stalls-break-promises.md)
- [Tickets are turned away, and a stop loses requests](load-audit-turns-tickets-away.md)
- [Long deadlines are refused in a third stall](load-long-deadlines-refused.md)
- [Replays pass the bound](load-replays-pass-the-bound.md)
- [Cart edits ignore the hot merchant](load-T9-carts-ignore-hot-merchant.md)
- [A woken gateway closes new connections, however long their callers can wait](load-woken-gateway-drops-new-connections.md)
- [Callers of a gateway that was silent for good stayed down](load-silent-gateway-holds-devices.md)
- [A cut that began in a gap between requests went unseen](load-cut-in-a-gap-starts-late.md)
- [With few descriptors, goodput stays down after a freeze](load-few-descriptors-keep-goodput-down.md)
- [After every node has crashed, the ledger gets 1.21x](load-crash-of-all-passes-the-bound.md)
- [After all gateways have crashed, moderate traffic passes the bound at the gateways](load-crash-of-gateways-passes-the-bound.md)

## The client, the library and balancers

- [Hurried callers of one frozen gateway do not all finish](clients-hurried-callers-of-one-frozen-gateway.md)
- [Three leads in the adapters and nginx](adapters-three-leads.md)
- [Two ways in which a stall still gave a 500 with no hint](api-bare-500s-that-remain.md)
- [`Context.fork()` kept the deadline in three cases](api-fork-still-drops-work.md)
- [The gauges of a rebuilt client showed the old one](api-gauges-follow-first-client.md)
- [The gRPC guard failed behind an asynchronous interceptor](api-grpc-async-interceptor-breaks-guard.md)
- [A gRPC interceptor's own time counted as a queue](api-grpc-interceptor-counts-as-queue.md)
- [A refusal in an asynchronous or forwarded Jersey resource became a 500](api-jersey-async-refusal-becomes-500.md)
- [With Jersey, a refusal became a 500](api-jersey-refusal-becomes-500.md)
- [A mistyped row in a pipelined upload got the good rows refused](api-pipelined-bad-row-refuses-the-rest.md)
- [Spring's problem details made a 500 of a refusal](api-problem-details-hide-refusal.md)
- [Prompt refunds were told to wait up to a minute](api-prompt-refunds-wait-a-minute.md)
- [A redirected request repeats the first `Deadline-Ms`](api-redirect-repeats-deadline.md)
- [Spring's read timeout gave a 500 with no hint](api-spring-read-timeout-gives-500.md)
- [Spring's read timeout within a body gave a 500](api-spring-timeout-in-body-gives-500.md)
- [Over TLS, a caller who closed its half got no answer](api-tls-half-close-loses-answer.md)
- [A request body that could not be read was blamed on the peer](api-upload-failure-blames-peer.md)
- [After a gateway's pause, the Java client called valid reads malformed](api-valid-read-gets-400.md)
- [The client took an endless patience, and then threw on every send](client-endless-patience-throws.md)
- [Two keys with accented letters became one](clients-accented-keys-collide.md)
- [A busy common pool lifted the deadline of a body](clients-busy-common-pool-lifts-deadline.md)
- [A busy common pool hid answers from the Java client](clients-busy-common-pool-loses-answers.md)
- [`closeKey` said `REFUSED` for a close that took effect](clients-closekey-says-refused.md)
- [`curl --http2` failed on long answers](clients-curl-upgrade-overflows.md)
- [Behind a forward proxy the Java client never sent a call again](clients-forward-proxy-never-resends.md)
- [The gRPC guard dropped work that a handler had detached](clients-grpc-fork-drops-work.md)
- [The gRPC guard passed on a message that gRPC had closed](clients-grpc-held-message-is-closed.md)
- [The gRPC guard replaced a handler's "do not retry"](clients-grpc-pushback-overwritten.md)
- [The gRPC guard ran a queued call as another user](clients-grpc-queued-call-runs-as-another.md)
- [A guarded channel's refusals overflowed the caller's stack](clients-grpc-refusal-overflows-stack.md)
- [The gRPC guard refused calls whose handler had run](clients-grpc-refused-but-ran.md)
- [Java 25 resent checkouts unseen behind HAProxy](clients-haproxy-hidden-resend.md)
- [HAProxy with an HTTP/2 backend answers `Upgrade: h2c` with 502](clients-haproxy-passes-upgrade-on.md)
- [The switch for hidden retries stopped the Java client from failing over](clients-hidden-retries-switch-breaks-failover.md)
- [`GuardedHttpClient` outlived its deadline](clients-http-deadline-restarts.md)
- [Java's client lost bytes while it switched to HTTP/2](clients-java-upgrade-loses-bytes.md)
- [On Jetty some answers left without a hint](clients-jetty-hints-missing.md)
- [nginx dropped an outer balancer's Spent-Seconds](clients-nginx-drops-spent-seconds.md)
- [The nginx file did not say how to reach gateways with TLS](clients-nginx-no-tls.md)
- [Some of nginx's own errors were still HTML](clients-nginx-own-html-errors.md)
- [Behind nginx, a problem's `detail` was null](clients-nginx-problem-has-null-detail.md)
- [nginx drew a dead machine again and again](clients-nginx-redraws-dead-machine.md)
- [nginx ran out of rounds beside a living gateway](clients-nginx-redraws-distant-stopped-gateway.md)
- [Behind nginx, paid checkouts were answered `refused`](clients-nginx-refused-but-paid.md)
- [Behind nginx a resent checkout got its deadline afresh](clients-nginx-restarts-deadline.md)
- [Graceful restarts behind nginx lose checkouts](clients-nginx-rolling-restart-loses.md)
- [nginx gave up after three dead gateways](clients-nginx-three-tries.md)
- [A caller's failing body handler made a healthy peer stalled](clients-own-handler-blamed-on-peer.md)
- [A request's own timeout did not bound its body](clients-own-timeout-skips-body.md)
- [A refusal in Spring's problem details was cached](clients-problem-details-refusal-cached.md)
- [A cache kept a refusal](clients-refusal-cached.md)
- [A refused gRPC call said that it was ready](clients-refused-grpc-call-is-ready.md)
- [A stream that opened on a retry stayed a retry](clients-retry-mark-outlives-retry.md)
- [An answered call counted as lost](clients-servlet-answered-call-counts-as-lost.md)
- [The filter changed what plain servlets do](clients-servlet-async-context-differs.md)
- [A 503 left without a hint after a forward, or with its length set last](clients-servlet-hints-missing.md)
- [A refusal inside an include became 200 with a cut page](clients-servlet-include-refusal-is-200.md)
- [A refusal from below became a bare 500](clients-servlet-refusal-becomes-500.md)
- [A slow service had most of every burst refused](clients-slow-bursts-stalled-for-good.md)
- [A slow token passed for a late connection](clients-slow-token-counts-as-outage.md)
- [A refusal in a Spring converter became 400](clients-spring-converter-refusal-is-400.md)
- [A refusal while Spring bound a form became a 400](clients-spring-form-refusal-is-400.md)
- [Spring answered 200 for an order whose dependency had died](clients-spring-swallows-refusal.md)
- [The Java client stays with a gateway that is cut off from the pricing tier](clients-stay-with-cut-off-gateway.md)
- [A streamed body that broke off was no refusal](clients-streamed-body-cut-gives-500.md)
- [Behind a TCP balancer the Java client never left a silent gateway](clients-stuck-behind-tcp-balancer.md)
- [The Java client said `REFUSED` for a paid checkout when a TLS connection closed](clients-tls-close-says-refused.md)
- [A failing token supplier hid a payment](clients-token-failure-hides-payment.md)
- [Cold callers share a backend unequally](library-inferred-shares-unequal.md)
- [A blocked timer lifted the guarded client's deadlines](clients-blocked-timer-lifts-deadline.md)
- [A cancelled close went on](clients-cancelled-close-goes-on.md)
- [An unreachable peer was reported as a passed deadline](clients-connect-timeout-called-expiry.md)
- [Method names from callers filled a guarded server's heap](clients-grpc-fallback-methods-fill-heap.md)
- [An interceptor behind the gRPC guard worked for expired calls](clients-grpc-interceptor-escapes-guard.md)
- [An answer that failed midway kept its place in the limit](clients-jetty-failed-stream-keeps-place.md)
- [The filter changed the answers of asynchronous servlets](clients-servlet-async-changes-answers.md)
- [A silent name server held `send` past its deadline](clients-silent-dns-outlasts-deadline.md)
- [A slow token supplier held a call past its patience](clients-slow-token-outlasts-patience.md)
- [The guarded client stayed on a silent HTTP/2 connection](public-guarded-client-keeps-dead-connection.md)
- [The library's edge refuses a burst after a long rest](library-edge-refuses-after-rest.md)
- [One shopper's client paid with another's token](clients-pays-with-anothers-token.md)
- [The client wrote frames into the middle of another](conn-client-garbles-http2-after-dial.md)
- [A write's answer waited behind the client's own pages](conn-client-pages-hold-up-writes.md)
- [The client did not listen past a deadline that ended with its patience](conn-default-client-drops-answers-at-deadline.md)
- [The client never left a silent URL that speaks HTTP/1.1](conn-http1-client-never-leaves-silent-url.md)
- [A long poll made the client leave a healthy URL](clients-long-poll-counts-as-silence.md)
- [A proxy's routine GOAWAY lost checkouts](clients-goaway-of-proxy-loses-checkouts.md)
- [The gRPC guard dropped a close from another thread](clients-grpc-close-is-dropped.md)
- [A timeout just as the answer came escaped the guard](clients-http-timeout-escapes-unwrapped.md)
- [Hung token suppliers took threads without bound](clients-hung-suppliers-take-threads.md)
- [The Java client hid that a top-up's credit was lost](clients-lost-top-up-says-applied.md)
- [A long poll that nginx sent again expired, or waited twice](clients-nginx-expires-long-polls.md)
- [An observing gRPC guard turned off its callers' retries](clients-observing-guard-forbids-retries.md)
- [The Java client dialed only a name's first address](clients-only-first-address-is-dialed.md)
- [One write paid from two accounts](clients-retry-pays-from-another-account.md)
- [On a slow link, idle long polls and first calls failed](clients-slow-link-fails-calls.md)
- [Three ways in which the API behind nginx differed from the manual](nginx-differs-from-the-manual.md)
- [nginx kept sending to a frozen gateway, and to a dead machine's idle connections](nginx-keeps-feeding-a-frozen-gateway.md)
- [A refusal became a 500 when Spring forwarded to Jersey](api-spring-forward-to-jersey-gives-500.md)
- [Closing an invalid write stayed `UNKNOWN` if another request had its key](clients-close-of-invalid-write-stays-unknown.md)
- [A renewal put a half-written chain in force](clients-cut-certificate-chain-is-served.md)
- [An Ed25519 certificate failed under TLS 1.2](clients-ed25519-fails-tls-1-2.md)
- [Behind a forward proxy, the client stayed with a dead gateway](clients-forward-proxy-keeps-dead-gateway.md)
- [With Jersey 3.1, a refusal became a 500](clients-jersey-3-refusal-becomes-500.md)
- [A renewal dropped a certificate that began on another's last line](clients-joined-certificates-are-dropped.md)
- [Over HTTP/2, nginx answered a large body with an HTML 500](clients-nginx-http2-large-body-loops.md)
- [With TLS, nginx turned a short freeze into a storm of handshakes](clients-nginx-tls-handshake-storm.md)
- [With TLS, nginx gave up on frozen gateways](clients-nginx-tls-loses-frozen-checkouts.md)
- [A guard that only observes refused malformed headers](clients-observing-guard-refuses-malformed.md)
- [A browser's only `fetch` was answered `refused`, and paid](clients-browser-resend-refused-but-paid.md)
- [A guarded gRPC channel stayed on a silent connection](clients-grpc-keeps-silent-connection.md)
- [Streaming gRPC methods pass the bound after a freeze](clients-grpc-streams-pass-the-bound.md)
- [Jersey's `@ManagedAsync` methods had no deadline, and their refusals were 500s](clients-jersey-managed-async-has-no-errand.md)
- [A `@ManagedAsync` method lost its errand when it answered an earlier request](clients-jersey-method-loses-errand-on-resume.md)
- [On Jetty, a refusal under Jersey spoiled the connection's next request](clients-jersey-second-answer-spoils-next-request.md)
- [A dead gateway keeps the ceiling on for 73 s](clients-dead-gateway-keeps-ceiling.md)
- [With one of three servers frozen, a guarded edge refused every call](clients-grpc-one-frozen-server-stops-all.md)
- [Followers ended when their token function failed once](clients-follower-dies-with-token-server.md)
- [JavaScript followers returned together, as first attempts](clients-followers-return-in-lockstep.md)
- [HAProxy delivered checkouts long after their deadlines](clients-haproxy-delivers-late.md)
- [Behind the shipped HAProxy, paid checkouts were told `refused`](clients-haproxy-refuses-paid-stream.md)
- [Behind HAProxy, the JDK's client stayed with a frozen gateway](clients-haproxy-tunnels-past-fitz.md)
- [After a provider's move, `unfinished()` hid a checkout in doubt](clients-moved-issuer-hides-unfinished.md)
- [The shipped nginx kept sending checkouts to an unfit gateway](clients-nginx-ignores-fitz-for-posts.md)
- [`send()` threw after it had paid](clients-send-throws-after-paying.md)
- [With several tabs, idle polls timed out](clients-tabs-time-out-polls.md)
- [`unfinished()` took the writes of the same person's other role](clients-unfinished-takes-another-roles-write.md)
- [A poll went on delivering sales after its token's key was withdrawn](clients-withdrawn-key-reads-on.md)
- [A service that only some requests call gets twice its organic rate after a freeze](library-side-service-gets-all-retries.md)
- [A guarded caller stayed in a stall that was over](library-stall-never-ends.md)
- [The edge loses a stock gRPC client whose booked retry meets the same fault](library-stock-grpc-retry-not-booked-again.md)
- [The example showed 14.80, and charged 90.80](market-abandoned-order-is-charged.md)
- [One reset connection made the example give goods away](market-card-never-captured.md)
- [A guest without a card locked a seller's whole stock](market-guest-locks-stock.md)
- [By the manual, held card orders shipped unpaid](market-held-card-order-ships-unpaid.md)
- [The manual captured a card for an order that was never funded](market-manual-close-captures-card.md)
- [By the manual, card refunds came out short](market-manual-underpays-card-refunds.md)
- [The example's page hid how a payment had gone](market-page-hides-its-receipt.md)
- [A price change took the tax and the fee off the example's sale](market-price-change-skips-tax-and-fee.md)
- [Behind nginx, requests on kept connections arrive after a cut with their whole deadline](nginx-delivers-late-on-kept-connections.md)
- [A write behind a proxy object threw](public-write-in-reactive-state-throws.md)

## The harness and the tests

- [The outside audit could not start its cluster](audit-cannot-found-its-cluster.md)
- [The outside audit on the fixes](audit-of-the-fixes.md)
- [The audit and the checker had been eased](checkers-made-strict.md)
- [What became of the leads](leads.md)
- [`NetworkFaultsTest` failed by chance](network-faults-test-fails-by-chance.md)
- [A flood over many connections crowds out new tokens](sign-in-flood-crowds-out-new-tokens.md)
- [A huge `exp` or `nbf` changed its sign](sign-in-huge-times-overflow.md)
- [A restore trusted a removed issuer](sign-in-restore-revives-removed-issuer.md)
- [A key that one fetch lacked got 401 for 30 s](sign-in-returned-key-refused.md)
- [Checkouts that met a provider's new key were lost](sign-in-slow-fetch-loses-checkouts.md)
- [The simulations missed planted bugs](simulations-miss-planted-bugs.md)
- [Tests that had been eased](tests-made-strict.md)
- [A search for tests that fail by chance](tests-that-fail-by-chance.md)
- [Tests lost their ports](tests-lose-their-ports.md)
- [The checker excused three things that break a promise](checker-excuses-too-much.md)
- [Drill tests fail by chance: late refusals, and no goodput](drill-tests-fail-on-starved-cores.md)
- [`flash-sale` sold out before most of its faults](flash-sale-sells-out.md)
- [The test of late bodies met a pause](test-of-late-bodies-meets-a-pause.md)
- [A stand-in answered before nginx had asked](test-stand-in-answers-before-the-request.md)
- [A test counted files while a merge ran](tests-count-files-during-a-merge.md)
- [A test gave a new HTTP client 200 ms to dial](tests-gave-a-dial-200-ms.md)
- [The load generator's mock gateway took only 100 streams](tests-mock-gateway-takes-few-streams.md)
- [The scripts of fixed bugs, run again](scripts-run-again.md)

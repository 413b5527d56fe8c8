# What became of the bugs that were reported of 0.5.0

These are the reports that came with the control group and format 4. [The bugs' index](bugs/README.md) has later finds, [another page](bugs/scripts-run-again.md) a run of every fixed bug's script, and [the known issues](../docs/known-issues.md) the tests of those that are open.

## Lost data and wrong answers

| Report | State |
|---|---|
| `accept-loss` opens slots empty though the archive has them | Fixed, [for slots](slots-from-the-archive.md) and [for the log](catching-up-from-the-archive.md). A second history [is prevented at a cold start](bugs/record-late-archive-lets-keys-pay-again.md). Two are never merged; the writes of the one that is given up [are listed](abandoned-writes.md). |
| A rollback of the whole cluster goes unnoticed | Fixed for all that the archive has. Without a witness [it cannot be](bugs/archive-mark-lags-its-log.md). |
| Copies from before the first start begin empty | [Impossible](bugs/record-K4-early-copies-on-new-machines.md) without an archive |
| An old key with spaces answers for the bare key | [Impossible](bugs/store-quoted-key-answers-for-bare-key.md) to tell apart |
| Stock and holds after `accept-loss` | [Fixed](bugs/store-holds-after-accept-loss.md) |
| A watermark under a power cut | [Not reproduced](bugs/store-watermark-outlasts-power-cut.md) on ext4. The script fails without the sync. |
| A dead group holds back every restore | [Fixed](bugs/archive-dead-group-holds-back-restore.md) |
| Repricing oversells | [Fixed](bugs/record-repricing-oversells.md) |
| `replace` gives up writes without a word | [Fixed](bugs/ops-replace-races-watermark.md) where a watermark or the mark shows them |
| A disputed replica answers | [Fixed](bugs/store-disputed-replica-answers.md) |
| A busy disk gives `order_not_settled` | [Fixed](bugs/shop-busy-disk-called-order-unsettled.md) |
| A removed issuer returns | [Fixed](issuer-removals.md) |
| A retired token key returns; restored hosts take two keys | Not reproduced at a late, a cut-off and a recovered host, or in a restore on three hosts from copies of one age |
| A paused machine charges a replaced price | Not reproduced: 0 of 44, with a suspended ledger |
| A late witness after a further write | [Fixed](bugs/store-ticks-hide-lost-write.md) |
| `accept-loss` after a killed `apply` | Not reproduced, in one run of [this script](../harness/finds/ops-accepted-source-trusts-rolled-back-target/run) with `apply` killed as the slots began to move. The control group finished the move, and `accept-loss` refused until the target had its data back. |
| `backup` after a snapshot with memory | **Not tried:** it needs virtual machines. [The guard](bugs/runbook-backup-replaces-newer-history.md) still rests on an election having taken place. |

## Outages and hangs

| Report | State |
|---|---|
| Callers stay with a silent gateway | [Fixed for new callers](bugs/load-silent-gateway-holds-devices.md). Open for connected ones that call rarely. |
| A host alone in its zone is not repaired | Fixed for four or more zones. With three, any new place gives a zone a group's majority. |
| The control leader dies at each step of a change | Held on real processes at 10 of 11 steps of growing and shrinking. Other changes are only simulated. |
| Dials fill the network; a gateway falls behind; a starved machine | Open, not tried |
| A store's memory rises | [Two bounded caches fill](bugs/store-memory-rises-in-a-soak.md). The soak reached neither bound. |
| A ledger pulls many full outboxes | [Fixed](bugs/ledger-parcels-have-no-bound.md), in simulation |
| A move repeats slots | [Reproduced](bugs/move-never-ends-among-elections.md), and open |
| Large groups restart slowly | Open, not tried |

## The five promises

| Report | State |
|---|---|
| A surge after a dip is held back | [Fixed for direct HTTP/2 callers](roll-call.md) and after an import. For others, three fixes [were undone](bugs/balancer-answers-roll-call.md). |
| Callers who rest and then hurry | [One cause fixed](bugs/rests-add-to-an-earlier-pause.md) |
| Requests in a line are refused late | Open, with [some causes mended](bugs/ceiling-line-refuses-late.md). [A bound for closes](bugs/closes-in-line-refused-late.md) was undone. |
| Recovery after all nodes crash | [Held in three runs of three](last-checks.md#timed-drills) at 80,000 a second on 32 cores, but one [passed the bound](bugs/load-crash-of-all-passes-the-bound.md). Open on a full machine. |
| `flash-sale` | [Open](bugs/flash-sale-sells-out.md) |
| Late closes; 1.204x on 1,000 nodes; late starts | Open, not tried |

## What only the journal or a caveat recorded of 9305d1e7

A model-run review listed these. Rows above are not repeated. "Not tried" means that nobody ran the case on newer code, so it has no test.

| Report | Class | State |
|---|---|---|
| A replica forgets that it started empty | Loss | [Fixed](bugs/store-restarted-rebuild-counts-as-log.md), and its caveat is gone |
| Seed 963 loses a committed entry | Loss | [Fixed](bugs/store-old-pair-goes-on-alone.md) |
| The control group splits under one identity | Loss | Fixed [for `recover`](bugs/ops-recover-splits-returning-host.md) and [for a second restore](bugs/ops-second-restore-shares-identity.md) |
| A copy that runs only on other hosts is taken for the original | Wrong answer | [Fixed](bugs/seats-copy-on-other-hosts.md) |
| A 0.4.0 payment under a key with spaces differs on one replica | Wrong answer | **Not tried.** It needs [two accounts with one hash](bugs/store-quoted-key-differs-by-replica.md). |
| A replica that differs answers until a scan finds it | Wrong answer | [A limit](bugs/store-disputed-replica-answers.md): nothing can stop it before the difference is known |
| A top-up whose credit was lost stays `unknown` | Wrong answer | [Fixed](bugs/shop-lost-top-up-stays-unknown.md) |
| A graceful stop leaves a top-up `unknown` | Wrong answer | [Fixed](bugs/shop-top-up-unknown-in-graceful-stop.md) |
| A withdrawn key is trusted while fetches fail | Security | [Fixed](bugs/sign-in-withdrawn-key-outlasts-failed-fetches.md): it ends after an hour |
| A move begins again when 200,000 changed keys wait | Hang | **Not tried** |
| A snapshot never completes | Hang | [Fixed](bugs/core-rebuild-stays-with-slow-source.md) for a slow or silent source. **Not tried** for one that restarts often, or writes faster than the fetch. |
| A late caller stops a group again, after the clock went back past an unknown acceptance | Hang | **Not tried** ([the limit](bugs/core-late-witness-revives-accepted-loss.md)) |
| A frozen file system under `seats/` holds up the applying thread | Hang | **Not tried.** It is [the price of the watermark](bugs/store-watermark-gaps.md). |
| A healthy group waits for a dead one | Hang | Its script holds. A group that has lost history [still waits](bugs/ops-accepted-source-swallows-credits.md), so that no credit is lost. |
| A surge with no fault passes 1.2x; single and double faults in simulation | Promise | Open in part: [the known issues](../docs/known-issues.md#overload-control-by-cause) have the simulated cases that still fail |
| Reads keep failing after a group's long freeze | Promise | [Open](bugs/load-K29-refused-long-after-fault.md) |
| Goodput never returned after a crash of the store's leaders | Promise | **Not tried** by itself, and no cause is known |
| A provider's outage loses checkouts on starved cores; 429s with no fault | Promise | [One cause fixed](bugs/sign-in-refusal-has-no-ticket.md). The two runs stay unexplained. |
| A woken machine starts expired calls | Promise | Fixed [where another machine shows the pause](bugs/record-paused-vm-charges-held-checkouts.md). On a cluster of one machine nothing does. |
| Some keys cannot be read through nginx | Promise | [Fixed](bugs/nginx-differs-from-the-manual.md) |
| Replays get 429; 1.21x at the store; removals end `unknown` | Promise | **Not tried** ([L13 and L15](bugs/leads.md)) |
| The client's return behind an HTTP proxy passes 1.2x; a woken library server runs expired calls | Promise | **Not tried.** The manual states both as limits. |

## The leads of a review of the control group and format 4

| Lead | State |
|---|---|
| Six or ten groups order a move that is refused | Not reproduced |
| A change of price oversells | [Fixed](bugs/record-repricing-oversells.md) |
| A clock that was once ahead freezes time | [Fixed](bugs/record-wrong-clocks-end-or-freeze-holds.md) |
| A restore lacks the control state | Not reproduced as told. Two neighbours were, and are fixed: [an added group](bugs/ops-restore-ignores-added-group.md) and [a removed one](bugs/ops-restore-after-removal-never-serves.md). |
| `replace` discards the only full copy | [Fixed](bugs/seats-replace-beside-empty-disk.md) |
| A stalled group sells out a healthy merchant | [Fixed](bugs/record-stalled-shoppers-sell-out-product.md) |
| A stale search lets a key pay twice after a move | Not reproduced. `Past.recalled` turns down a search that is older than its slot's arrival. |
| A repeated `replace` kills the successor | [Fixed](bugs/seats-repeated-replace-discards-successor.md) |
| Three stuck copies stop all repair | [Fixed](bugs/stuck-copies-stop-repair.md) |
| An order that is paid twice strands held money | Not reproduced as told. [Other holds after `accept-loss`](bugs/store-holds-after-accept-loss.md) were wrong, and are fixed. |

## Other leads

| Lead | State |
|---|---|
| A read error ends a replica without a word | [Fixed](bugs/unreadable-folder-ends-replica.md) |
| Two `traceparent` lines get 400 | [Fixed](bugs/gateway-two-traceparents-refused.md) |
| `limit=` counts as no limit; only four keys are tried without a `kid` | Unchanged, and now in the manual |
| A key with empty `key_ops` is passed over | Unchanged: it may not verify. [Valid keys](bugs/public-extra-key-op-drops-key.md) are no longer passed over. |
| `close()` of an invalid write stays `UNKNOWN` | [Fixed](bugs/clients-close-of-invalid-write-stays-unknown.md) |
| A redirect after `sendError`; a place leaked in an include | Fixed with [the filter's other changes of answers](bugs/clients-servlet-async-changes-answers.md). `PlaceTest` has the second. |
| An `EDGE` filter refuses a burst after a rest | [Open](bugs/library-edge-refuses-after-rest.md) |
| A source whose checkpoint takes over 10 s | [Fixed](bugs/core-rebuild-stays-with-slow-source.md) |
| `replace` onto a full disk | [Fixed](bugs/stuck-copies-stop-repair.md) |
| Slow DNS; long round trips; a blocked timer | Fixed: [DNS](bugs/clients-silent-dns-outlasts-deadline.md), [links](bugs/clients-slow-link-fails-calls.md), [the timer](bugs/clients-blocked-timer-lifts-deadline.md) |
| Over 256 idle connections at an admin port | [Fixed](bugs/admin-idle-connections-block-probes.md) |
| A silent connection under `GrpcGuard.channel` | [Fixed](bugs/clients-grpc-keeps-silent-connection.md) |
| gRPC streams under faults | [Open](bugs/clients-grpc-streams-pass-the-bound.md) |
| A browser's own resend | [Fixed](bugs/clients-browser-resend-refused-but-paid.md), at first only for 429, 503 and 504 |
| Floods of bad tokens | [Open](bugs/sign-in-flood-crowds-out-new-tokens.md) |
| Bursts of top-ups end `unknown`; an empty cache of tokens slows recovery; settlement calls pass 1.2x; closes after a kill of all nodes; a browser and the SKUs `.` and `..`; three `--retire` with one backup folder | **Not tried** |
| Kills while a shard is founded; digests after keys expire; a ledger that is cut off from an operator's leader; a link rotation under faults; a slow backup during a move; messages that blame the wrong party; a host name with an underscore; a key set behind a private trust store | **Not tried** |

## The forty finds in 9305d1e7

Model-run outside tests made these, each with a script. "Holds" is one run of that script on 27954f44, on a very busy machine, unless the row says otherwise.

| Find | State |
|---|---|
| clients-cancelled-calls-use-up-streams | Holds. |
| clients-cancelled-close-goes-on | [Fixed](bugs/clients-cancelled-close-goes-on.md). Holds. |
| clients-close-in-timeout-hangs-all-calls | Holds. |
| clients-connect-timeout-called-expiry | [Fixed](bugs/clients-connect-timeout-called-expiry.md). Holds. |
| clients-grpc-fallback-methods-fill-heap | [Fixed](bugs/clients-grpc-fallback-methods-fill-heap.md). Holds. |
| clients-grpc-interceptor-escapes-guard | [Fixed](bugs/clients-grpc-interceptor-escapes-guard.md). Holds. |
| clients-jetty-failed-stream-keeps-place | [Fixed](bugs/clients-jetty-failed-stream-keeps-place.md). Holds. |
| clients-nginx-idle-connections-to-dead-machine | [Fixed](bugs/nginx-keeps-feeding-a-frozen-gateway.md). Holds. |
| clients-servlet-async-changes-answers | [Fixed](bugs/clients-servlet-async-changes-answers.md). Holds. |
| clients-silent-dns-outlasts-deadline | [Fixed](bugs/clients-silent-dns-outlasts-deadline.md). Holds. |
| clients-slow-token-outlasts-patience | [Open](bugs/clients-slow-token-outlasts-patience.md); three fixes were undone |
| core-backup-leaves-top-ups-unknown | Showed in 1 of 10 commands, as `overloaded`, at a load average of about 150. It was 17 of 20, as `stalled`. |
| core-full-follower-uses-up-peers-files | [Fixed](bugs/core-full-follower-uses-up-peers-files.md). The script did not set up. |
| core-rebuild-stays-with-slow-source | [Fixed](bugs/core-rebuild-stays-with-slow-source.md). Holds. |
| operator-added-hosts-mix-zones | [Fixed](bugs/operator-added-hosts-mix-zones.md). Holds. |
| operator-healthy-group-waits-for-another | Holds. |
| operator-named-replace-cannot-finish | [Fixed](bugs/operator-named-replace-cannot-finish.md). Holds. |
| operator-new-address-never-found | [Fixed](bugs/operator-new-address-never-found.md). Holds. |
| ops-apply-waits-for-ever-on-full-disk | [Fixed](bugs/ops-apply-waits-for-ever-on-full-disk.md). Not run again. |
| ops-expired-intermediate-starts | [Fixed](bugs/ops-expired-intermediate-starts.md). Holds. |
| ops-leaving-gateway-loses-its-name | [Fixed](bugs/ops-leaving-gateway-loses-its-name.md). The script did not set up. |
| ops-link-rotation-blinds-apply | The script did not set up. |
| ops-release-over-release-breaks-commands | [Fixed](bugs/ops-release-over-release-breaks-commands.md). Holds. |
| ops-restore-on-several-hosts-loses-trust | [Fixed](bugs/ops-restore-on-several-hosts-loses-trust.md). Not run again. |
| ops-upgrade-gives-top-ups-an-order-id | Not run again. |
| public-collector-flag-stops-nodes | [Fixed](bugs/public-collector-flag-stops-nodes.md). Holds. |
| public-extra-key-op-drops-key | [Fixed](bugs/public-extra-key-op-drops-key.md). Not run again. |
| public-guarded-client-keeps-dead-connection | [Fixed for a builder](bugs/public-guarded-client-keeps-dead-connection.md), and open for a built client. Not run again. |
| public-nas-folder-stops-backups | [Fixed](bugs/public-nas-folder-stops-backups.md). Not run again. |
| public-unread-log-keeps-withdrawn-key | [Fixed](bugs/public-unread-log-blocks-threads.md). Not run again. |
| public-unread-log-stops-shard | [Fixed](bugs/public-unread-log-blocks-threads.md). Not run again. |
| record-steady-polls-refused-after-restart | Holds on 2e489b98 |
| record-waiting-top-ups-pass-the-bound | [Fixed](bugs/record-waiting-top-ups-pass-the-bound.md). Holds on 2e489b98. |
| shop-browser-shows-another-shoppers-account | [Fixed](bugs/shop-browser-shows-another-shoppers-account.md). Not run again. |
| shop-idle-link-blip-expires-next-checkout | [Fixed](bugs/shop-idle-link-blip-expires-next-checkout.md). Not run again. |
| shop-new-tokens-pass-the-bound | [Fixed](bugs/shop-new-tokens-pass-the-bound.md). Holds on 2e489b98. |
| shop-pause-refuses-patient-new-tokens | [Fixed](bugs/shop-pause-refuses-patient-new-tokens.md). Holds on 2e489b98. |
| shop-withdrawn-key-never-gets-401 | [Fixed](bugs/shop-withdrawn-key-never-gets-401.md). Not run again. |
| spare-gateway-refuses-after-stall | [Fixed](bugs/spare-gateway-refuses-after-stall.md). Holds on 7c0eb959. |
| two-voters-rolling-restart-beside-dead-group | Not run again. |

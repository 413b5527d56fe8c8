# What became of the bugs that were reported of 0.5.0

These are the reports that came with the control group and format 4. [The bugs' index](bugs/README.md) has later finds, and [the known issues](../docs/known-issues.md) the tests of those that are open.

## Lost data and wrong answers

| Report | State |
|---|---|
| `accept-loss` opens slots empty though the archive has them | Fixed, [for slots](slots-from-the-archive.md) and [for the log](catching-up-from-the-archive.md). A second history [is prevented at a cold start](bugs/record-late-archive-lets-keys-pay-again.md). Merging two is open. |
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
| A late witness after a further write; `accept-loss` after a killed `apply`; `backup` after a snapshot with memory | Not tried |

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
| Recovery after all nodes crash | [Held in three runs of three](bugs/cost-of-the-fixes.md#crashes-at-the-peak-on-aff9efc8) at 80,000 a second on 32 cores. Open on a full machine. |
| `flash-sale` | [Open](bugs/flash-sale-sells-out.md) |
| Late closes; 1.204x on 1,000 nodes; late starts | Open, not tried |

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
| clients-slow-token-outlasts-patience | [Open](bugs/clients-slow-token-outlasts-patience.md); two fixes were undone |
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

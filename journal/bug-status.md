# What became of the bugs that were reported of 0.5.0

These are the reports that came with the control group and format 4. [The bugs' index](bugs/README.md) has later finds, and [the known issues](../docs/known-issues.md) the tests of those that are open.

## Lost data and wrong answers

| Report | State |
|---|---|
| `accept-loss` opens slots empty though the archive has them | Fixed, [for slots](slots-from-the-archive.md) and [for the log](catching-up-from-the-archive.md). Merging two histories is open, and was not tried. |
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
| A store's memory rises; large groups restart slowly; a move repeats slots | Open, not tried |

## The five promises

| Report | State |
|---|---|
| A surge after a dip is held back | [Fixed for direct HTTP/2 callers](roll-call.md) and after an import. For others, three fixes [were undone](bugs/balancer-answers-roll-call.md). |
| Callers who rest and then hurry | [One cause fixed](bugs/rests-add-to-an-earlier-pause.md) |
| Requests in a line are refused late | Open. [A bound for closes](bugs/closes-in-line-refused-late.md) was undone. |
| Recovery after all nodes crash; late closes; 1.204x on 1,000 nodes; late starts; `flash-sale` | Open, not tried |

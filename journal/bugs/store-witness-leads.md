# Four leads around lost history that led to no change

**Found by** readings of the code. Each was tried on real processes.

| Lead | What was run | Result |
|---|---|---|
| A host with only callers is on the losing side of a split. | Four hosts, and one goes on `--without` the store's other two. | The cut-off gateway refused, and after the cut it gave the right state of each key. |
| The same, with `--without` given falsely on both sides. | Both sides confirm writes. The side without that host is kept. | Its callers remember the other side's writes, so the kept group stops with `history_lost`. That is true, and `accept-loss` ends it. The advice to put the newest data back does not fit this case. |
| Stale reports make a replica call its group `CONTESTED`. | 15 rounds of kills and pauses under load, with one report delayed by 2 to 5 s. | It did not show. By the code, a replica asks again every tick until it takes part, and judges anew. A report stays stale only if its sender is gone, and a replica that starts waits for every member anyway. |
| Prices are lent between nodes with different `salt.key`. | One pricing node was given another salt. | `start` refused. Launched by hand it called itself ready and held no price, and 20 of 20 checkouts were right. The salt is part of each link's handshake, in 0.4.0 too (`CredentialsTest`). |
| A gateway of 0.4.0 turns `PRICES_UNAVAILABLE` into `unknown`. | Such a gateway, with the merchant's group down for 27 s. | It does: 503 `unknown` with a hint, and 504 for a quote. That is vague but true: the key closed as `not_applied`, and a replay got its first answer. It is no bug: `unknown` [also covers attempts that never started](../../docs/promises.md), and its advice, to send again or close, gives the right result. The changelog's upgrade steps take the gateways first, which avoids it. |

## Tests that were checked by taking their fixes out

| Taken out | What then fails |
|---|---|
| `CONTESTED` | `WatermarkTest.withoutWatermarksNeitherSideIsOverwritten` |
| The reopening of stranded slots | `StrandedSlotsTest` |
| Granting only the slots that a source has held | `OldCopyTest.eachSlotComesFromItsLastHolder` |
| Breaking off another source's copy | `OldCopyTest.aCopyEndsWhenAnotherSourcesOpeningDiscardsItsSlots` |
| Leaving out slots that are still open at the source | `OldCopyTest.aSlotThatIsStillOpenAtTheSourceIsNotGranted` |

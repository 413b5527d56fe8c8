# A graceful stop can leave a top-up `unknown`

**Found by** the outside audit, which fails on it. It came with [the wait for a top-up's credit](shop-top-up-not-spendable.md).

**How it showed.** A gateway, a pricing node, a ledger and a store replica were stopped gracefully. Of 3,873 attempts meanwhile, two top-ups got 503 `unknown` after 27 ms. Sent again, each got its 201, and was credited once.
Every other check that the audit ran held, over 432,361 requests.

**Cause,** from reading. The wait is a second call, and ends at the first refusal, its own or that of a read behind it. Which of the stopping nodes refused it is not known.

**Still open.** No fix has been tried. The wait changes nothing, so it could be asked again while the deadline lasts. That must not multiply calls while the shopper's shard is down.

**Test.** `AwaitedCreditTest.aWaitThatIsTurnedAwayOnceLeavesTheTopUpUnknown`, expected to fail. It has the refused wait, not the stop.

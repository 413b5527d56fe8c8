# A settled order's refund got `order_not_settled`

**Found by** a model-run reading of the manual.

**How it showed.** While the lane of refunds was 100 ms behind, a refund, capture or void was told that its order had not reached the merchant.

**Cause.** The attempt must get an answer, since a refusal lowers the limit that it shares with checkouts. This one was borrowed.

**Fix.** It gets the answer for history that does not come in time, which is 503 `unavailable`. Earlier gateways know that one too.

**Test.** `PaymentsTest.aRefundThatTheDiskHasNoRoomForIsAnsweredWithARejection` required the wrong code. With the right one it failed before the fix.

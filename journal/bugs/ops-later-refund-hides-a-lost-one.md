# A later refund stood for an earlier one

**Found by** a model-run outside test of the operator's tools, and one of links and moves (`links-refund-overtaken-in-a-move`).

**How it showed.** A refund whose credit was lost got a plain 201 once the order had another. During a move, a refund got its 201 while only a later one had arrived.

**Cause.** The wait took any later version of the order as proof, since the open segment indexed only the latest refund.

**Fix.** The segment also indexes each refund by its version, and the wait asks for that version and its time. A loss lets a version come again, so the version alone would not do.

**Tests.** `AfterALossTest.aLaterRefundDoesNotStandForALostOne`.

**A wrong guess** of the earlier fix was that sealed history could find only the latest refund. Its index has the blocks of all.

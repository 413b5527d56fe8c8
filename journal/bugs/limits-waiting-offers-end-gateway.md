# Offers that waited out a stall ended the gateway

**Found by** a model-run outside test of the limits of 0.6.0.

**How it showed.** At 5,000 offers of 100 lines a second, a stall of 10 s ended a gateway with the default heap.

**Cause.** Admission counted the packed request, but the exchange also kept the parsed draft, at ten times that. A waiting poll or read of the feed likewise kept its whole request, through its callback, and a padded key its parsed one.

**Fix.** `WaitingOffer` keeps only the terms, packed, and takes the basket from the request that was sent on. An attempt tells admission what else is kept for it. The callbacks no longer refer to the request.

**Test.** `KeptBytesTest.aWaitingRequestKeepsNoMoreThanAdmissionCounts` measures the heap, and failed before for offers and polls. In the script all 49,987 offers of the stall now get 200.

**Cost.** An offer's basket is parsed once more.

**What failed.** Sharing the request's bytes kept them alive after admission had refused the offer and stopped counting them. Behind 1,900 connections, 900 such refusals waited for one helper, and ended a gateway of 32 MiB. `LongAnswers` now counts them until they are worded.

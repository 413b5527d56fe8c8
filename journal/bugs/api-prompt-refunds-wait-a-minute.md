# Prompt refunds were told to wait up to a minute

**Found by** a model-run outside test.

**How it showed.** On a healthy cluster, ten refunds a second that outran their credits were told to wait up to 57 s. Under 0.4.0 it was 1 s.

**Cause.** Returns after `order_not_settled` had become retries, for which there is 0.175 of a slot. But such a refund takes two calls without any fault, so its second is no amplification. The slot's ticket was also dropped.

**Fix.** `EarlyCalls` gives the first return a time 1 s ahead, outside the books and the budget. As soon as one return is too early again, all are paced as before, until one succeeds 3 s or more after the last failure. The answer carries its ticket.

**Test.** `PostponedTest.refundsThatComeBeforeTheirCreditAreServedASecondLater` failed before, with and without an earlier fault. The script's longest refund now takes 1.1 s.

**Cost.** The Java client now repeats such a refund by itself. A delay of credits that is over within the second is not seen as a fault, and its returns are free.

**What failed.** At first the returns that had lost their free place could overdraw as booked ones do, which gave 1.214x in the existing test of the bound. They now get what is left.

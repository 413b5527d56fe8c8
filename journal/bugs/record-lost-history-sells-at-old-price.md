# A group that had lost history gave out its old prices

**Found by** a model-run outside test.

**How it showed.** A merchant's group went back to before a change of price, and reported the loss. Shoppers of other groups were declined for good at the right price in 4 of 4 runs, and charged the old one in 2.

**Cause.** Such a group answered all reads from its old data, and pricing nodes took that for current.

**Fix.** It answers pricing's polls and reads with `HISTORY_LOST`. A pricing node uses its copy until that is 25 s old, and then refuses with `history_lost`.
A plain refusal of the read would not do: pricing would then refuse replays too, if shopper and merchant share the group. Release 0.4.0 cannot read the new answer, so a request says whether it can, and is otherwise refused.

**Test.** `LostPricesTest`, and the script.

**Cost.** Quotes, cart additions and new checkouts for that group's merchants are refused until the loss is mended or accepted.

# A source that went back to before its move kept the credits of accounts that it had given away

**Found by** a model-run outside test, reading the comparison of histories.

**How it showed.** A group's three data folders went back to before a growth, with no caller's write since. If the new group's comparison reached it before it had sent its own, it served as if it still held the slots.
Five checkouts to a merchant who had moved got 201, and the merchant never got the money.

**Cause.** A parcel from the other group counted as the term's comparison, but only a receipt tells where slots have gone. Nor did a receipt tell it if the parcel held credits for slots that had not moved since.

**Fix.** A group has compared with another only once it has had a receipt from it in this term, and until then its parcels ask for the placement. That is kept in memory and changes only reads and answers,
so replicas of 0.4.0 in the same group store the same.

Two other ways were rejected on paper. Learning from parcels would make replicas of two releases differ. Letting a move raise the watermark would stop a group that has lost nothing, and leave the same race after `accept-loss`.

**Tests.** `RolledBackSourceTest`, and [the script](../../harness/finds/record-rolled-back-source-keeps-credits/run). The added comparisons changed the schedules of `MoveSimulationTest`, where a check of the books then found a planted bug
before any caller did. Two versions that passed over such seeds were weaker. They were seeds 1, 9 and 13 of the grant without its last changes, and the real code passes all 20.
Now no failure is passed over: with a planted bug, cuts in mid-run go unchecked, the first seed that fails must wrong a caller, and the real code must pass that seed.

**Cost.** One more empty parcel between two groups after some elections.

# A ledger that is cut off from one shard keeps the outbox

**Found by** a model-run outside test.

**How it showed.** With one ledger cut off from the destination only, up to 154,000 credits waited, for up to 15 s, though two other ledgers could reach it.

**Cause.** Its pulls renew its hold on the outbox, though nothing that it pulls is delivered. The others stay outranked, and get one page at a time.

**Fix.** A relay says in each pull to which destinations its last delivery failed. The source keeps a line for each stream, in which such a relay stands behind all others. The next one then gets whole parcels and the lease.
The failing one is given an empty parcel to try, and is first again once that has arrived. Without that it would stay behind for good after any election at the destination.

**Test.** `SettlementTest.aStreamThatTheFirstRelayCannotDeliverGoesToTheNextUntilItCan`, in the store.

**Cost.** Two fields, which 0.4.0 ignores. While a destination is down, each relay that has failed there tries one empty parcel for each pull. The change of relay takes the 1 s of the failed call, and 1 s more.

**Runs.** At 10,000 checkouts a second, credits waited up to 0.1 s from the fifth second of the cut on.

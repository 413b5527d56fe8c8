# Gateways that were cut off while the pricing tier moved never learned the map

**Found by** a model-run outside test.

**How it showed.** All gateways were cut off while `apply` gave the pricing tier to another host. A minute after the cut was mended they still refused everything.

**Cause.** Maps spread over open links. A gateway dials only pricing nodes and gateways, and no other tier dials it.

**Fix.** A gateway that hears from no pricing node asks a ledger or a replica for the map, one each second (`MapSearch`). The other tiers are dialled by their callers, and so hear of it.

**Test.** `StaleGatewayTest`, and the script. The test first looked for a line in the log, which every start writes, and so passed without the fix.

**Cost.** One short connection a second from each gateway while the whole pricing tier is silent. It needs a way from the gateways to a ledger or the store.
